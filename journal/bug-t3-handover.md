# Receipts paused when f returned just as f others died

| | |
|---|---|
| Found by | An outside check of release 87afc58, `handover`, and a model tester of recorded histories. |
| How it showed | No receipt came for up to 6.4 s. |
| Cause | Each return doubled the slack that the dead leader then got. Those who returned looked for a checkpoint late, and fell silent while they fetched it. |
| Fix | All three are in [slow and returning operators](slow-and-returning-operators.md#f-return-as-f-die), with the figures. |
| Test | `TestOperatorsThatReturnOneByOneLeaveTheSlackOfOneGap`, and the check |
| Cost | Not measured. |

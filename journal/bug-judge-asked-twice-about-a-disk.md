# The simulator's judge called a current disk stale

| | |
|---|---|
| Found by | Fresh seeds with seams: 330020859. |
| How it showed | "A stale disk is found out" broke at an operator's second start after a rollback. |
| Cause | The operator was a new member whose key had signed nothing, so its old disk lacked nothing. The judge excused the first start, but kept its demand. The operator then signed, and started again on that same disk. |
| Fix | The first start settles the demand. |
| Test | `TestTheJudgeAsksOnlyOnceWhetherADiskIsFoundOut` |

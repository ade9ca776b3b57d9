# Naming `rationFrom` one executor at a time split them

| | |
|---|---|
| Found by | A model tester who read [the default ration](bug-unpaid-junk-stalls-the-rollup.md), on real processes. |
| How it showed | Under edition 7, junk came between two executors' restarts with a new file. Their hashes differed. |
| Cause | One field did two jobs. It began the ration early, for edition 6. It also kept the ration off until then, for a chain that the release had run under edition 7. So a future position changed the rules at each executor's restart. |
| Fix | `rationFrom` now changes nothing before its position. The second job has its own field, `rationOnlyFrom`. An executor that cannot go on stops and names its value, which is a position that it has reached. By then the others have met the same junk, so there is no race. |
| Rejected | Telling operators to stop all executors first, which nothing enforced. Refusing a position that the feed has not reached, since a restart loop outlasts that. Falling back only when the recount fails, since a replay could not know that it had. |
| Left | A made-up `rationOnlyFrom` still gives another chain. A replay needs that value before it reaches it, so it cannot be refused for lying ahead. |
| Test | `TestExecutorsAgreeWhileTheyAdoptRationFromInTurn`. `TestALateUpgradeChangesNoBlockAndLosesNoCredit` follows the error's advice. The tester's script now finds no block that differs. |

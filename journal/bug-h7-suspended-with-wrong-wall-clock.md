# A suspended operator with a wrong wall clock stayed out of step

| | |
|---|---|
| Found by | Seed 8421 of the simulator. The fault was then documented, and no longer drawn (33ae43f). |
| How it showed | The operator stayed out of step until it was restarted. |
| Cause | Its clock stepped forward to its peers' only if its own wall clock agreed. |
| Fix | Fixed with [the other faults of sleep](bug-n14-sleep-and-jumps.md), which has the cost and what was rejected: it steps to a time that 2f+1 peers have reached. The simulator draws the fault again. |
| Test | `TestASuspendedMachineNeedsNoRightWallClock` |

# A limit on data crashed the start

| | |
|---|---|
| Found by | A model tester of field failures. |
| How it showed | Under `ulimit -d` of 4 GiB an operator died at once, "out of memory". |
| Cause | The start reserves addresses for all of `memory`, and knew only of the machine's and the container's limits. It also missed a version 1 control group that is mounted jointly. |
| Fix | `memory` is at most half of `ulimit -d` and `-v`, and a joint mount counts. |
| Test | `TestAnOperatorRunsWithItsDataLimited`, `TestTheLowestLimitOfAControlGroupCounts` |
| Cost | An operator under such a limit admits less. |
| Tried and failed | Nothing. |

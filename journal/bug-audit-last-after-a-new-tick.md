# `audit --last` failed after the tick was raised

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | "No operator has the start of the range", though all had it. |
| Cause | Time was turned into blocks by the latest tick. |
| Fix | It goes by the shortest tick of any epoch. |
| Test | `TestTimeIsCountedInBlocksOfTheShortestTick` |
| Cost | After the tick is raised, `--last` audits more than it must. |
| Tried and failed | Nothing. |

# A leaver that was down escaped the guard on history

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | `committee submit` replaced the only holder of 10,000 old positions without `--force`, since that operator was down. The newcomer was then `lost`. |
| Cause | The guard judged only leavers that answered. It also took an operator that was `lost` for a holder. |
| Fix | A leaver that does not answer may hold everything, and only a `ready` operator counts as a holder. |
| Test | `TestAChangeIsCheckedForSeatsThatMoveAndHistoryThatLeaves` |
| Cost | Replacing a dead operator where all the others prune takes `--force`. |
| Tried and failed | Nothing. |

# Empty disks began a second history

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | Four of five operators started on unmounted volumes before the fifth. Two verified receipts gave position 0 to different transactions, and nobody said that anything was wrong. |
| Cause | A start ended on q-1 answers with no evidence against its disk, though empty disks have no evidence to give. |
| Fix | An answer says whether its sender knows its own past, and counts only if so. A history begins only when all n have answered that they know of none. Each node also keeps a signed header of its lane beside its key, which exposes its disk when every volume is empty or old. An operator stops rather than join from a checkpoint that takes less of a lane, or has fewer positions, than is final on its own disk. |
| Test | `lab/sim/first_start_test.go`; `TestANetworkThatHasRunDoesNotBeginAgainOnEmptyDisks` |
| Cost | A network's first start needs all n operators, so one of them can hold it up. One small synced write a second to the key's folder; its effect on speed was not measured. `Answer` and `Progress` have new fields. |
| Tried and failed | Letting any stale operator forbid a first start: in the simulator, one disk damaged before the first block then halted a new network for good. Counting no empty disk at all would stop f newcomers while f others are down. |
| Left | If every data folder and every key's folder go back together, as with snapshots of whole machines, nothing is left that could tell. A disk that was set aside while its operator helped to make the second history passes for an old one, if that history is the longer. |

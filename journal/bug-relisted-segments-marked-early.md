# A lane that listed its entries again marked them too early

| | |
|---|---|
| Found by | A model tester of the core, by reading. A unit test showed it. No race was run. |
| How it showed | After a restart of its chain or a change of key, a lane's first full segments carried its latest mark, at their old frontiers. |
| Cause | A mark that had once been sealed went into every later segment, on the assumption that frontiers never fall. The ledger could so count the mark before a cancel that the lane had listed ahead of it. |
| Fix | A new chain has no such mark until its first segment that is not full. |
| Test | `TestAChainThatIsListedAgainIsMarkedOnlyAtItsEnd` |
| Cost | None, since the segments are sealed together unless the lane's window is full. |

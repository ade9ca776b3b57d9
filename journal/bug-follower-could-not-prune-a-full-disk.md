# A follower could not prune a full disk

| | |
|---|---|
| Found by | A model tester of the fixes to storage. |
| How it showed | Eight starts in eight with a lower `--retain` ran out of space within 2 s, and deleted nothing. |
| Cause | It first pruned after a second, and first synced after 250 ms. |
| Fix | It makes room as it opens its archive, as an operator does. |
| Test | `TestAFollowerPrunesAFullDiskBeforeItWrites` |
| Cost | None. |
| Tried and failed | Nothing. |

# Backfill guessed its size from the latest payloads

| | |
|---|---|
| Found by | Model testers of durability and of the operator’s tasks. |
| How it showed | Under `retain`, replacing each disk the safe way lost half of a history that fitted, with all `ready`. With the sizes the other way round, a new disk took twice `retain`. |
| Cause | Bytes were turned into positions by a moving mean of the last few pieces. |
| Fix | Each table records the bytes of its runs of positions. The window is counted back from the head, and a hole weighs nothing until it is filled. `first` in the status now gives where that leaves the feed. |
| Test | `TestANewDiskTakesHalfTheRetainedSizeWhateverThePayloads`, `TestEveryReadyOperatorServesItsWindow` |
| Cost | Catalogs have version 2. Until the window is full, the count of positions to fetch includes all older ones. Tables of earlier releases weigh their whole stretch of the log. |
| Tried and failed | Requests of a 512th of the retained size: on the small disks of tests, their certificates outweighed the transactions. |

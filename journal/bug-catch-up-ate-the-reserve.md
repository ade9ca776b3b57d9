# Catching up took the room that pruning needed

| | |
|---|---|
| Found by | A model tester of the fixes to storage. |
| How it showed | An operator filled its disk and stopped while the network went on. With `retain` lowered, eight starts in eight ran out of space, though it had its whole reserve. |
| Cause | A start gave up the reserve and moved 64 MiB. The rest of the move raced with catching up, which nothing holds back. |
| Fix | While the disk has under 2 GiB free, a start applies retention to its end before anything else writes. |
| Test | `TestAStartOnAFullDiskFinishesPruningBeforeAllElse` |
| Cost | Such a start takes as long as the move. Not measured. |
| Tried and failed | Nothing. |

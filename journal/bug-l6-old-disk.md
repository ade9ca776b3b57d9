# An old disk that no peer exposed signed conflicts

| | |
|---|---|
| Found by | Known since [rejoining](rejoin.md) was built. A model tester of disks gave the lead at nine operators. |
| How it showed | In the simulator, one of nine was down while the other eight had their disks replaced in turn. It came back on an old copy, was told of nothing, and forked its lane. |
| Cause | The only evidence was a signed header in a peer's hands, and a peer with a new disk has none of an operator that has been down since. |
| Fix | An answer also gives the height to which the sender's final block takes the asker's lane, and f+1 that exceed the disk prove it stale. The header [beside the key](bug-n1-second-history.md) exposes a disk that lacks more than the last second before a crash, or any report before a clean stop. |
| Test | `TestAnOldDiskIsFoundOutAfterEveryPeerHasHadANewOne`, `TestNoSecondHistoryBeginsWhenEveryDiskIsEmptyOrOld` |
| Cost | Eight bytes in an answer, and the write beside the key. |
| Left | `TestAnOldDiskThatNoAnswerExposesSignsNoConflict`: the key's folder goes back too, cannot be written, or is under a second behind, and no answering peer saw what was forgotten. The operator is then one of the f. |
| Why it is left | If the whole machine goes back, all that it reads is what it would read after a crash at that moment, from which it must resume with f peers down. Waiting for all peers would give that up, and a liar could still keep the evidence to itself. Closing the last second would put a second synced write before every signature. |

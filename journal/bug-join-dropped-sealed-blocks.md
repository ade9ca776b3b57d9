# A join dropped blocks that the operator had voted for

| | |
|---|---|
| Found by | A model tester of durability, from reading. |
| How it showed | Only in a test: the operator had a hole where it had sealed the blocks itself. If all the other voters joined so, one disk had them archived. |
| Cause | `jump` discarded the steps that were sealed and not yet published. |
| Fix | It archives those that have a certificate, their own or the checkpoint’s. Their reports are still fetched from peers. |
| Test | `TestAJoinArchivesWhatTheNodeHadSealedBeforeItStoresTheCheckpoint` |
| Cost | None. |
| Tried and failed | No story of the simulator reached the case. |

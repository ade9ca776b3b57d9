# Further signatures filled disks and closed doors

| | |
|---|---|
| Found by | A model tester of the core. |
| How it showed | 37 MB of transactions, with ten signatures to an ID, grew each operator's folder by 72 MB, and by 67 MB more in 26 s of silence. A larger flood [closed all doors](bug-h1-r4-checkpoint-size.md) until it expired. |
| Cause | The order output each signature, and one that took no position was in every checkpoint until it expired. |
| Fix | The ledger [counts by ID](counting-by-id.md). A further signature of an ordered ID is ignored, so no checkpoint has it, and the limit that closed the doors is gone. |
| Test | `TestFurtherSignaturesAreWrittenToDiskOnce`, `TestFurtherSignaturesCloseNoDoorToOthers`, `TestFurtherSignaturesDoNotGrowACheckpoint` |
| Cost | [That of counting by ID](counting-by-id.md#cost). A further signature is still listed, relayed and logged once, like any transaction. |
| Tried and failed | A limit on the references that an operator lists for one ID. Limiting only clients changed nothing. With one for each ID, relays included, no reference got f+1 reports and 8 of 200 were ordered. With two, references stayed pending for ever. |

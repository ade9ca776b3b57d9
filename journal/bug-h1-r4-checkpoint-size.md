# One client could fill a checkpoint

| | |
|---|---|
| Found by | A model reviewer of the code. |
| How it showed | Further signatures on one ID filled a checkpoint past the log's limit on a record, and stopped every operator for good. The rework [logs it in parts](who-pays.md), but nothing bounded its size in memory. |
| Cause | A reference that took no position stayed in every checkpoint until it expired, and accounts are free. |
| Fix | The ledger [counts by ID](counting-by-id.md), so by an agreed rule no signature is output without a position unless more than f lie. A checkpoint holds only what is pending, of which bars bound the part that liars can add. |
| Test | `TestFurtherSignaturesDoNotGrowACheckpoint`, `TestACheckpointLargerThanARecordIsStoredAndExported`, `TestFurtherSignaturesOnOneIDCountAgainstTheAccount` |
| Cost | Each pending ID takes 66 bytes more. By the sums, f liars at their caps add about 260 MB to a checkpoint, where they added 90. |
| Tried and failed | At first operators listed nothing new past 4,194,304 such references. That let a flood of 140,000 a second [close every door](bug-further-signatures.md). |

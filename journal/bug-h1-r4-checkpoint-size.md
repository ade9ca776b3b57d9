# One client could fill a checkpoint

| | |
|---|---|
| Found by | A model reviewer of the code. |
| How it showed | Further signatures on one ID filled a checkpoint past the log's limit on a record, and stopped every operator for good. The rework [logs it in parts](who-pays.md), but nothing bounded its size in memory. |
| Cause | A reference that takes no position stays in every checkpoint until it expires, and accounts are free. |
| Fix | Past 4,194,304 such references an honest operator lists nothing new, and says so. Nothing is output without honest lanes, so the list stops growing, and it empties as they expire. |
| Test | `TestFurtherSignaturesCannotGrowACheckpointWithoutEnd`, with the limit shrunk; `TestACheckpointLargerThanARecordIsStoredAndExported`; `TestFurtherSignaturesOnOneIDCountAgainstTheAccount` |
| Cost | A flood of 140,000 further signatures a second, or 7,000 at the longest expiry, closes the doors for everybody until it expires. The full limit was not run on real processes. |
| Tried and failed | Two ways were ruled out by reading. An agreed cap needs verdicts in the order, which never has them. And to list one signature of each ID does little, since a client can give each group of f+1 operators another. |

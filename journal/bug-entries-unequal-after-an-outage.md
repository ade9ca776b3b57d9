# An entry from the feed did not equal its receipt's

| | |
|---|---|
| Found by | The outside check `stored-data-f6eab41c`, which failed five runs of six at 6818e4d9. |
| How it showed | After an outage of over 10 s under edition 7, a Go program of 0.6.0 compared an entry of the feed with that of a saved receipt by `==`, and they differed. Their bytes were equal in all three runs that printed them. Nothing was lost or moved. |
| Cause | Edition 8 spends an entry's 63 longest lags on [limits](delays-of-any-length.md). `Follow` marks an older entry that has such a lag, in a hidden field. Every full stage of a long block has the very longest. I did not trace why calls now land in such a stage more often. |
| Fix | Edition 8 leaves that lag alone, so it needs no mark (5f69a2a8). The codes end at 62, and the longest limit is 6,553.6 s, where it was 8,192. |
| Test | `TestAnOldEntryAfterALongOutageEqualsItsReceipts`, and a new shared vector. The ledger's model, `TestOnlyAnEntryOfEdition8HoldsTakers` and `TestTrapOldHistoryReleasesTakersAsItDid` now end at code 62. A second reader, a model, held the change against the ledger's model, the vectors, the docs and the three clients, and found no fault. The reference order and the witness read no code, and the audit uses the ledger. |
| Rejected | Marking edition 8's entries instead would release takers early wherever an entry came without its mark. With no mark at all, copies would disagree with 0.6.0's. |
| Second fix | An older entry whose lag is from 9,937 to 9,998 ms still needs the mark. That is now the sign of a floating-point zero. Copies keep it, but `==`, maps and `reflect.DeepEqual` do not see it. The test now tries every lag. |
| Also rejected | Marking receipts as they are read or verified. The check saves bare entries as JSON, and those have no edition. |

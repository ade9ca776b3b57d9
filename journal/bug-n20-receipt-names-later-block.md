# A receipt from a backfilled node names a later block (open)

| | |
|---|---|
| Found by | A model tester of the operator’s tasks. |
| How it showed | A transaction of block 111 got a receipt that named block 1300, whose audit passed without covering it. |
| Cause | A page of the feed is served and stored under its last certificate. The receipt is valid all the same. |
| Fix | None. The manual now says so. Peers and followers would have to fetch and verify a certificate for each block. |
| Test | `TestAReceiptFromANewDiskNamesItsBlock` (known bug) |
| Cost | None. |
| Tried and failed | No fix was tried, for lack of time. |

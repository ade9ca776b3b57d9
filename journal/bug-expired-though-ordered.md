# A transaction that had just been ordered was refused as `expired`

| | |
|---|---|
| Found by | A model tester of records, as a lead seen once. The simulator then showed it every time. |
| How it showed | An operator with a slow disk sent `expired`, and the receipt 9 ms later. |
| Cause | The ledger forgets an expired ID at the next checkpoint, which may be the block that orders it. The desk then looks in the archive, but that gets the block only after a sync. |
| Fix | Such refusals wait behind all that has been published. |
| Test | `TestWhatIsOrderedLongAfterItsExpiryIsNotRefusedWhileTheDiskIsSlow` |
| Cost | They come one sync later. |
| Tried and failed | Nothing. |

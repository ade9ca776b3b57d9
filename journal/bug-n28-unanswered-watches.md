# Watches went unanswered, or closed the stream

| | |
|---|---|
| Found by | Model testers of the record and of stress. |
| How it showed | An operator that had just restarted left a watch unanswered for 18 s while it served the receipt over HTTP. A stream that watched 200,000 final IDs was closed as too slow after 10,000 receipts. |
| Cause | The archive was asked only for IDs that the ledger knew, and a ledger that has just started knows none of its last blocks. Lookups that waited for the node counted as answers that the client had not read, and only 87,000 fitted. |
| Fix | The archive is asked while the node is behind or has yet to order again what it held at its start. A stream may have about 300,000 lookups waiting, and further ones get `limit`. Watches that lapse together are ended as there is room. A watch in a stretch that the node skipped was already answered, with `not_held`. |
| Test | `TestAWatchAtANodeThatHasJustStartedIsAnsweredFromItsDisk`, `TestAPromptReaderIsAnsweredHoweverManyLookupsWait`, `TestWatchesThatLapseTogetherAreAllAnswered` |
| Cost | One stream may hold 16 MiB of the desk's 128, where it held 4. |
| Tried and failed | Nothing. |

# The only holder of old history could leave

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | An operator with the only bucket, or the largest `retain`, was replaced without `--force`. About 30% of sampled receipts were then `pruned` at every member, in 3 of 3 runs. |
| Cause | `checkHistory` accepts any ready stayer once the leaver has pruned anything. It compares no first positions, and a status says nothing of a bucket. |
| Fix | A status gives an operator's `retain`, and its first positions, bucket included. A ready stayer must serve all that the leaver does. |
| Test | `TestALeaverThatKeepsMoreThanTheRestIsRefused` fails without the fix. |
| Tried and failed | Counting a bucket as an unlimited `retain`. A model tester gave a stayer a new bucket, which fetches nothing older, and the only holder could leave. |
| Left | A leaver on an earlier release says nothing of its bucket or its reports. |

A model tester then raised a stayer's `retain`, and the check passed. The status gave what that operator meant to keep, though its peers had pruned it. It now gives what the operator has, and a stayer's bucket counts only while it answers the patrol. See `TestAnOperatorClaimsNoHistoryThatItLacks`.

At first as large a `retain` was enough if the leaver had pruned and had no bucket, since equal operators prune at different moments. Another model tester raised a stayer's setting to the leaver's. The stayer fetched only its window, which is half of that, and 105,000 positions could leave. Settings now count for nothing, and only positions are compared. The cost is that among n equal operators, about one change in n is refused until the leaver has pruned its next file.

Until a third tester pointed to it, only the feed was compared, so the only copy of some reports could leave. They are now compared in the same way, and equal operators are refused up to twice as often. See `TestALeaverThatAloneKeepsSomeReportsIsRefused`.

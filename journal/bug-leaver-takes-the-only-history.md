# The only holder of old history could leave

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | An operator with the only bucket, or the largest `retain`, was replaced without `--force`. About 30% of sampled receipts were then `pruned` at every member, in 3 of 3 runs. |
| Cause | `checkHistory` accepts any ready stayer once the leaver has pruned anything. It compares no first positions, and a status says nothing of a bucket. |
| Fix | A status gives the size that an operator means to keep, and its first positions, bucket included. A ready stayer must serve all that the leaver does. If the leaver prunes with no bucket, as large a setting will do, since equal operators prune at different moments. |
| Test | `TestALeaverThatKeepsFarMoreThanTheRestIsRefused` fails without the fix. |
| Left | A leaver on an earlier release says nothing of its bucket. Only the feed is compared, not reports. |

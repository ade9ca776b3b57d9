# The only holder of old history may leave (open)

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | An operator with the only bucket, or the largest `retain`, was replaced without `--force`. About 30% of sampled receipts were then `pruned` at every member, in 3 of 3 runs. |
| Cause | `checkHistory` accepts any ready stayer once the leaver has pruned anything. It compares no first positions, and a status says nothing of a bucket. |
| Fix to try | Put the first position that a node serves, bucket included, in its status. Operators with equal settings prune at different moments, and must still be able to leave. |
| Test | `TestALeaverThatKeepsFarMoreThanTheRestIsRefused`, expected to fail. |

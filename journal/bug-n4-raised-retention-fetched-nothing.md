# Raising `retain` fetched nothing back

| | |
|---|---|
| Found by | A model tester of the operator’s tasks. |
| How it showed | Operators that had pruned were `ready` after the setting rose, and a safe disk replacement then lost 32,101 positions. |
| Cause | Nothing below the highest pruned position was ever wanted. |
| Fix | What is wanted follows from the present setting and the bytes held. Reports are wanted again while the log is smaller than the setting. A follower fetches such a hole from its end, in steps. |
| Test | `TestARaisedRetentionFetchesAgain`, `TestARaisedRetentionFetchesReportsAgain`, `TestWithRetentionItFetchesAHoleOnlyAsFarBackAsItKeeps` |
| Cost | The operator is not ready until it has fetched them, or heard for 5 s that its peers pruned them. |
| Tried and failed | Nothing. |

# An ID in an old hole could be answered `not_found`

| | |
|---|---|
| Found by | Model testers of durability and of the operator’s tasks, from reading. |
| How it showed | Only in a test: the ID lay below what was pruned, had never been fetched, and expired after all that was deleted. |
| Cause | The pruned past was bounded by the expiries of the deleted tables alone. |
| Fix | It is a hole like any other, bounded by the time of the entry after it. |
| Test | `TestNoIDThatWasNeverFetchedIsDenied` |
| Cost | An unknown ID from just after the pruned past gets `pruned` in place of `not_found`. |
| Tried and failed | Nothing. |

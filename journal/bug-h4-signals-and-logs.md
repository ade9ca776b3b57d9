# A hangup or its log could stop an operator

| | |
|---|---|
| Found by | A model's outside review of release 87afc58. |
| How it showed | `SIGHUP` or a closed log pipe ended an operator in silence, and a reader that stalled froze it. |
| Cause | Signals had their defaults, and the log was written from the goroutines that vote. |
| Fix | Only `SIGTERM` and `SIGINT` stop a node, and the log goes through a bounded queue (42c9e56). [Signals and logs](signals-and-logs.md) has the rest. |
| Test | `TestNodesOutliveSignalsAndTheirLogReaders`, `TestStalledLogKeepsTheOldestLinesAndCountsTheRest` |
| Cost | Lines are dropped, and counted, while nobody reads them. |
| Tried and failed | Nothing. |

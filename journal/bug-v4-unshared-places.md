# A few clients took all watches and exports

| | |
|---|---|
| Found by | A model that reviewed the code, and outside tests. |
| How it showed | Four streams took every receipt watch, and two slow readers blocked every audit. Lookups, replays and empty frames had no budget. |
| Cause | Each table was first come, first served. |
| Fix | The rebuilt desk shares each out by address and connection, and always leaves room for a newcomer. |
| Test | `TestNobodyCanFillTheTableOfWatches`, `TestSlowReadersCannotBlockAnExport`, `TestEmptyFramesAreChargedToTheirAddress` |
| Cost | Not measured. |
| Tried and failed | Nothing. |

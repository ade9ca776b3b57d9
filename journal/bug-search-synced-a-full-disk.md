# The search for forgotten positions failed on a full disk

| | |
|---|---|
| Found by | A model, from reading. |
| How it showed | Only in a test. With over 4 MiB of tables found, which is about a million positions, the first start on a full disk of 87afc58 stopped for lack of space, at every try. |
| Cause | The search synced as it went, and retention, which frees the disk, comes after it. |
| Fix | With under 2 GiB free, the tables wait in memory until retention has run. |
| Test | `TestALongSearchForThosePositionsNeedsNoFreeSpace` |
| Cost | Such a start holds 5 bytes for each position found. Near the log's limit of 1 GiB, at 190 million, it syncs all the same, and needs that much free. |
| Tried and failed | Pruning first was rejected: until the search ends, nobody knows which files hold the window. |

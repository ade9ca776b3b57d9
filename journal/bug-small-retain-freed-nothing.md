# A small `retain` freed nothing in a log that was written with `all`

| | |
|---|---|
| Found by | A model tester of the fixes to storage, in one run. |
| How it showed | Full disks with logs of 372 to 429 MiB could not start with `retain = 256MiB`. |
| Cause | Tables that were sealed under `all` span 256 MiB, and go only whole. |
| Fix | Retention no longer waits for a table that begins more than a table’s span and a quarter below its target. It moves the part that lies in the window, and drops the rest. |
| Test | `TestALogThatKeptAllShrinksToASmallRetentionAtOnce` |
| Cost | Up to 256 MiB is written again, once, and for a while the feed may reach back only as far as the window; not measured. |
| Tried and failed | Nothing. |

# A small `retain` freed nothing in a log that was written with `all` (open)

| | |
|---|---|
| Found by | A model tester of the fixes to storage, in one run. |
| How it showed | Full disks with logs of 372 to 429 MiB could not start with `retain = 256MiB`. |
| Cause | Tables that were sealed under `all` span 256 MiB, and go only whole. |
| Fix | None. The runbook gives the excess, which matters only below about 2 GiB. |
| Test | `TestALogThatKeptAllShrinksToASmallRetentionAtOnce`, expected to fail. |
| Cost | None. |
| Tried and failed | Nothing. |

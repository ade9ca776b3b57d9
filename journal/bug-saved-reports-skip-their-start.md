# An audit of saved reports passed without checking their start

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | Of a file with blocks 150 to 299 it checked 249 to 299, and exited 0. Files could not be joined, so once retention had deleted the originals nothing could check those blocks. |
| Cause | An audit needs a checkpoint to start from, and passed over the blocks before the first in silence. |
| Fix | It reads several exports in a row, which may overlap. It fails if it passes over any block of a file, unless `--from` allows that. |
| Test | `TestSavedRangesPassOnlyIfAllOfThemIsChecked` |
| Cost | A script that audits a file which begins after block 1 needs `--from`. |
| Tried and failed | Nothing. |

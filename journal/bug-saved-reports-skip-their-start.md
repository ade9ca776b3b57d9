# An audit of saved reports passed without checking their start

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | Of a file with blocks 150 to 299 it checked 249 to 299, and exited 0. Files could not be joined, so once retention had deleted the originals nothing could check those blocks. |
| Cause | An audit needs a checkpoint to start from, and passed over the blocks before the first in silence. |
| Fix | It fetches the blocks since the checkpoint before the file, and so checks all of it. It also reads several exports in a row, which may overlap. If neither gives a start, it begins where release 87afc58 documents, names the blocks that it passed over, and is not `complete`. With `--from` it then fails. |
| Test | `TestSavedRangesAreCompleteOnlyIfAllOfThemIsChecked`, `TestASavedRangeIsAuditedFromItsFirstBlockOrSaysWhatItPassedOver` |
| Cost | A few seconds of reports more to fetch and recompute. |
| Tried and failed | Failing every file that begins after block 1. That broke the two commands in the manual of 87afc58. |

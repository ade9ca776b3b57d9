# An audit called good reports in a pipe malformed

| | |
|---|---|
| Found by | A model that reviewed the fix of [saved reports](bug-saved-reports-skip-their-start.md). |
| How it showed | With `--reports /dev/fd/N`, it said "not an export of reports". Earlier releases opened the file once, so a pipe worked. |
| Cause | The audit now reads a file's first block, and opens it again for each start that it tries. |
| Fix | It refuses a pipe, and says to save the reports to a file. The changelog has the step. |
| Test | `TestASavedRangeIsAuditedFromItsFirstBlockOrSaysWhatItPassedOver` |
| Cost | Compressed reports must be unpacked to a file first. |

# 9cd0952 would have started on newer data

| | |
|---|---|
| Found by | A model, reading the list of new formats. |
| How it showed | It did not show. Segments, checkpoints and the reports' index had new versions, and the folder as a whole still had the old one. |
| Cause | The folder's version was not raised with them. |
| Fix | It is now 3, which 9cd0952 refuses. |
| Test | `TestReleasedDataOpensWhole`, which now has data of 9cd0952, and demands that each release's claim changes. |
| Cost | None. |
| Tried and failed | Nothing. |

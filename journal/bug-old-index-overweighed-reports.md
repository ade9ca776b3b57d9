# On data of 9cd0952, pruning asked for far more room than it moved

| | |
|---|---|
| Found by | A model tester of the fixes to storage, once. |
| How it showed | Two operators whose disks had been replaced stayed over `retain` with 451 MiB free. |
| Cause | That index of reports has no weights, and half of all the log between two starts was taken for reports, backfill included. That could also end their window early. |
| Fix | Such an index is made again by a survey, as a damaged one is. A new survey also saves no index before it has met a bundle or the end, since a restart took that for a log in order, and pruned without waiting. |
| Test | `TestAnIndexWithoutWeightsIsMadeAgain`, `TestRetentionWaitsForANewSurveyThroughARestart` |
| Cost | The first start on such data reads the whole log once. Meanwhile it is not `ready`, and prunes only a full disk. |
| Tried and failed | Nothing. |

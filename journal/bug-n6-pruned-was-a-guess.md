# "Pruned" was guessed and not recorded

| | |
|---|---|
| Found by | Model testers of durability and of the operator’s tasks. |
| How it showed | A missing file counted as pruned. Two operators that were behind turned `lost` into `ready` at all five. A restart of all turned pruned into `lost`. |
| Cause | Any absent first file was taken for retention, any hole that a node did not seek was called pruned, and the verdict of peers lived only in memory. |
| Fix | The log records each deletion first, in place. Catalogs list what was left out here or by peers, and only that is called pruned to a peer. A wrong mark of an earlier release no longer keeps the window from being fetched. |
| Test | `TestAMissingOldestFileIsLostAndNotPruned`, `TestAnOperatorThatIsBehindNeverSaysPruned`, `TestPrunedStaysPrunedWhenAllHaveNewDisksAndRestart`; for reports, `TestReportsInAMissingOldestFileAreNotCalledPruned`, `TestOperatorsThatAreBehindTurnNoLostReportsIntoPruned`, `TestReportsThatABackfillLeftOutStayPrunedIfRetentionRises` |
| Cost | One more sync and one more catalog for each deleted file; not measured. The file `synced` has two more fields. |
| Tried and failed | Nothing. |

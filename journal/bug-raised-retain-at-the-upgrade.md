# Raising `retain` together with the upgrade left every operator `lost` (open)

| | |
|---|---|
| Found by | A model tester of the fixes to storage. |
| How it showed | Under release 87afc58 with `retain`, every disk had been replaced and none had deleted a file since. Upgraded with a larger `retain`, all five said `lost` for good. Ordering went on. |
| Cause | That release did not record what a backfill left out on purpose, so once the window is wider it cannot be told from loss. |
| Fix | None in the code: to take such a hole for pruned would be a guess again. The changelog says to raise `retain` after the first start, which the tester found to work. |
| Test | `TestWhatAnEarlierReleaseLeftOutStaysSoIfRetentionRisesAtTheUpgrade`, expected to fail. |
| Cost | None. |
| Tried and failed | Nothing. |

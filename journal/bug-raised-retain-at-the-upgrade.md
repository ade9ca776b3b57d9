# Raising `retain` together with the upgrade left every operator `lost`

| | |
|---|---|
| Found by | A model tester of the fixes to storage. |
| How it showed | Under release 87afc58 with `retain`, every disk had been replaced and none had deleted a file since. Upgraded with a larger `retain`, all five said `lost` for good. Ordering went on. |
| Cause | That release did not record what a backfill left out on purpose, so once the window is wider it cannot be told from loss. |
| Fix | The first start on an old catalog, under a size, records a hole at the start of the feed as left out if the positions above it fill seven eighths of the smallest window. It is still fetched if any peer has it. |
| Test | `TestWhatAnEarlierReleaseLeftOutStaysSoIfRetentionRisesAtTheUpgrade` |
| Cost | No rule can be exact: a start that was lost everywhere under a large setting leaves the same disk, and is now called pruned too. An old backfill that misjudged its sizes and stopped sooner still counts as lost. |
| Tried and failed | Taking every such hole as left out was rejected: it would hide the loss of a short feed. |

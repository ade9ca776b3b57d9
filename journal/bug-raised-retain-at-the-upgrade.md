# Raising `retain` together with the upgrade leaves every operator `lost` (no fix possible)

| | |
|---|---|
| Found by | A model tester of the fixes to storage. |
| How it showed | Under release 87afc58 with `retain`, every disk had been replaced and none had deleted a file since. Upgraded with a larger `retain`, all five said `lost` for good. Ordering went on. |
| Cause | That release recorded neither what a backfill left out on purpose nor the setting of the time. |
| Fix | None is possible. A start that was truly lost under the larger setting leaves the very same disk, so any rule is wrong for one of the two. The node takes the safe side, and the changelog says how to avoid it. Only the operator knows the old size: one start with it records the hole as left out, and `retain` can then be raised. The status and the runbook say so. |
| Test | `TestWhatAnEarlierReleaseLeftOutStaysSoIfRetentionRisesAtTheUpgrade` is expected to fail. `TestAnUpgradeCallsNoLossPruned` holds the safe side, on the same disk. `TestOneStartWithTheOldSizeRecordsWhatItLeftOut` shows the way out. |
| Cost | That start prunes to the old size. |
| Tried and failed | Taking a hole at the start as left out, if the smallest window would leave it out. That was undone: it called a true loss pruned, and the operator `ready`. Refusing such a start was rejected: a true loss or an unfinished backfill would be refused too, at every operator, and ordering would stop. |

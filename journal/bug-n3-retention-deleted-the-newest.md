# Retention deleted the newest history after a backfill

| | |
|---|---|
| Found by | Model testers of durability and of the operator’s tasks. |
| How it showed | An operator whose disk had once been replaced kept the oldest positions and deleted those of the last minute. |
| Cause | Backfill writes newest first, and retention deleted by address. |
| Fix | Before a file goes, the positions and reports in it that lie in their windows are written again at the log’s end. When any position or block goes, all older ones do. The index of reports has version 2, with weights. |
| Test | `TestRetentionDeletesTheOldestAfterABackfill`, `TestReportsAreDeletedOldestFirst`, `TestReportsThatLieInOrderAreNotWrittenAgain`, `TestEveryReadyOperatorServesItsWindow` |
| Cost | By reasoning, up to twice the writes where the feed is under two thirds of the log, and reports are then kept for less time; not measured. After a backfill, the first deletion takes all reports below their window at once. An index of version 1 weighs a stretch as half its log, so blocks ordered during a backfill of that time weigh too much. |
| Tried and failed | Keeping exactly the window: a copy weighs a little less than its original, so a restart wanted back what had just gone. An eighth more is kept. |

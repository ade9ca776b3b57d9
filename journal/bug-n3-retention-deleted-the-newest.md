# Retention deleted the newest history after a backfill

| | |
|---|---|
| Found by | Model testers of durability and of the operator’s tasks. |
| How it showed | An operator whose disk had once been replaced kept the oldest positions and deleted those of the last minute. |
| Cause | Backfill writes newest first, and retention deleted by address. |
| Fix | Before a file goes, the positions in it that lie in the window are written again at the log’s end. When any position goes, all older ones do. Reports still go in the order written. |
| Test | `TestRetentionDeletesTheOldestAfterABackfill`, `TestAFullDiskGivesUpNothingThatIsDue`, `TestReportsAreDeletedOldestFirst` (known bug) |
| Cost | By reasoning, up to twice the writes where the feed is under two thirds of the log, and reports are then kept for less time; not measured. A full disk whose oldest file holds newer positions needs a few hundred MiB freed. |
| Tried and failed | Keeping exactly the window: a copy weighs a little less than its original, so a restart wanted back what had just gone. An eighth more is kept. |

# The scrub read more slowly than the target load writes

| | |
|---|---|
| Found by | A model tester, by arithmetic. |
| How it showed | The scrub read at most 32 MiB/s, and the target load writes 38 MB/s. Beyond 2.9 TB each pass took longer than a day, on any disk. |
| Cause | A fixed cap stood in for what the disk can bear. |
| Fix | The scrub times its reads. Past 32 MiB/s it takes up to a quarter of the disk's time, so a disk that reads 1.1 GB/s scrubs a week of the target load daily. The bucket's scrub follows the same rule. |
| Test | `TestALongLogIsReadDailyIfThatLeavesTheDiskMostOfItsTime` checks the rule. No folder of that size was tried. |
| Cost | More reads beyond 2.9 TB, from the bucket too, where they may be billed. |
| Left | A history that outgrows a quarter of a day's reading still takes longer, and `TidewaterScrubLate` says so. No rate cures that on a disk of finite speed. |

# A large `retain` left a silent gap in an operator's bucket

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | An operator with 2 TB was down until its peers had pruned what it missed. They served that from their buckets. It never fetched it, and counted nothing as lacking in its own bucket. |
| Cause | Mending left every hole in the window to backfill, even once backfill had given it up. Backfill asks only the peers' disks. |
| Fix | What an operator gives up counts as a gap of its bucket. Mending fetches it from the peers' doors, and the bucket then refills the disk. |
| Test | `TestWhatPeersHaveOnlyInTheirBucketsFillsTheBucketAndThenTheDisk` |
| Cost | None. |

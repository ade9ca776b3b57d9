# A node said `pruned`, or nothing, of what it or its bucket had

| | |
|---|---|
| Found by | A model tester of stored history. CI found the export that was cut short. |
| How it showed | A resend or a wait at a follower never reached its bucket. `/v1/never` said `pruned` of a call in the bucket. A recent hole hid the bucket from lookups by ID. With a bucket, `copy=1` failed at the first block that was never uploaded. An audit failed with "the reports are cut short". |
| Cause | Each interface had its own rule for asking the bucket. An export took the blocks that retention deleted under it for a hole. |
| Fix | `worthSeeking` decides for every lookup by ID: the disk, then the bucket, then upstream. An export asks anew at each gap why the disk lacks the block, tries the bucket, and passes over only what neither gives. A walk no longer calls blocks damaged that were just pruned. |
| Tests | `TestEveryLookupTriesTheBucketAndThenUpstream`, `TestAnExportThatRetentionOvertakesGoesOnFromTheBucket`, `TestAWalkBetweenPruningAndTheSurveySaysPruned` and `TestHistoryThatEveryDiskHasPrunedComesFromABucket` fail without the fix. |
| Cost | A follower whose bucket hangs asks upstream about an old ID up to 10 s later. |
| Tried and failed | Over 30 plain runs of CI's test did not show the cut export. Exporting without pause while the node pruned showed it twice. |

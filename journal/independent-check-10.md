# The tenth independent check

A model that wrote none of the code tried to lose history that is kept in [volumes](volumes.md) or [a bucket](history-in-a-bucket.md).
It ran five operators as processes on one busy machine, with a `retain` of 256 MiB or none, and a SeaweedFS behind a proxy that spoils its answers.
The load mixed bundles and format 1, and recorded every receipt. After each fault it read verified pages at about 150 evenly spread positions, looked their IDs up, and audited that one node without the transactions' signatures.
The builds ran from the bucket's unlanded branch to 86cec32 with the fix below.

**No node served a false entry, or denied one that had a receipt. But in four ways a node pruned history that its bucket lacked, and in one it stopped pruning for good.**
All five came from reading the code, and none from random faults.

## What it found

Each of the first five showed twice, and passed without its trigger. The four fixes passed the same runs.

| What happens | Cause | State |
|---|---|---|
| An operator prunes, fetches all again, and is then given `retain` and a bucket that is away. It deletes 43,000 positions with nothing uploaded. | The old floor excused them. | Fixed |
| Two bytes rot in a refilled feed that peers have pruned. Every upload then fails, and the disk grows without end. | Condensed reports that named the lost position still counted as held. | Fixed in e627bfc |
| The oldest log file is damaged before its upload, and the operator starts 20 s before its peers. The bucket lacks a block for good, though all peers have it. | The floor passed a hole that was still to be fetched. | Fixed in 86cec32 |
| The end of the oldest volume is damaged. Under `retain`, its 30,000 positions are called pruned, and no peer is asked. | Only a hole above another volume counted as damage. | Fixed: `TestTheOldestVolumeIsMendedIfItsSummaryIsDamaged` |
| The first row again, if today's program pruned and 5c5849b fetched all again. | That release does not lower the floor. | Fixed: a start lowers it if the position or the block below is back. |
| All five compact their windows, and go back to 5c5849b. It calls that history lost. All of it returns with the next upgrade. Seen once. | That release reads no volumes. | In the changelog |
| A node logs reports as lost, and is ready, while its bucket is still refilling them. Seen once. | The verdict asks only peers. | A known issue |

## What held

| Run | Faults |
|---|---|
| No retention, 19 rounds; retention, 34 | New disks, kills during a refill, outages, and volumes, log files and markers that were changed, cut, emptied or deleted |
| A bucket, 15 rounds | It was slow or away, changed or cut its answers, forgot uploads, or listed nothing. Kills and damage came between. The whole history then passed the audit. |
| Full disks | Under load, under a refill, and while the bucket was away. A lower `retain`, or the bucket's return, was enough. |
| Ten new disks in turn | Each operator was killed the moment that it was ready. Volumes were then spoilt under running nodes, which mended them unasked. |
| A folder that 5c5849b refilled | Six kills during its compaction, and then back and forward twice |
| Two followers with reports, one with a bucket | Kills, and changed, cut and deleted files |
| The Python client, with five operators behind nginx | 15 rolling restarts, to `test/later`, back and on again. All 926 calls were ordered in turn, within 0.21 s. |

The 27 earlier checks on disks, retention and stored data that were run held at 50ea1e5. A refilled disk was 0.96 times the original.
Bad settings of the bucket got clear errors with no secret in them. So did bad input to the Python client, but for a path or a dictionary as the genesis, and bytes as a key file.

## The tests that 145013d replaced

| Test | Verdict |
|---|---|
| The three of a full disk with no reserve, and the power cut's cases with none | **Weaker.** They are given the room that the node asks for. The last release promised to need none. |
| `TestAKillAtAnyPointOfAMigrationKeepsBothWindows` | **Weaker** in room, of which it gets three files. Stricter in its cuts, which rise by one step and not by doubling, and in the size at the end. |
| `TestRetentionWaitsForANewSurveyThroughARestart` | **It no longer tested its guard**: its bundles had moved to a volume, so it passed with the guard removed. It logs them again, and fails without the guard. |
| The other test of the survey, `TestCompactionKeepsBundlesWhole`, the sizes, the rig's seal at a stop, and the upgrade's rig | As strict |
| The tests of holes, and one known bug | Rightly deleted with their code. The other known bug is now wider, and the README says so. |

## Not tried

- Real power cuts, and a real disk: the tester's own folders were on tmpfs. No bucket had over 256 objects, or several live writers.
- Retention deletes a spoilt volume first. A restart before its positions are back may forget that they were damage, if it was the oldest.
- The bucket loses an object between its confirmation and the pruning, which on a quiet network can be hours apart.

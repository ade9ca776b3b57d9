# Fetched history in immutable volumes

Backfill appended history to the live log, newest first. So the oldest file could hold the newest positions, deleting needed copying, copying needed a reserve,
and a disk without one needed holes punched in its files. A review counted 22 bugs from that. A refilled disk was also 1.3 to 1.4 times the original,
since fetched reports spelled out a stub of 96 bytes for each transaction that the feed had already.

## Options

Only the last was built. The others were judged on paper.

| Option | Why not |
|---|---|
| Write all history again as self-contained files | Every body twice. At 1,000,000 tx/s the disk has no room for that. |
| Seal the log's own files as those | A body is logged seconds before its block, and reports need the log from a checkpoint's mark. At 128 MiB a second no file stands alone. They also hold votes, and bodies that were never ordered. |
| Ship such files between peers | Most of their bytes cannot be verified. |
| **Keep the log for what is made here, and put what is fetched into volumes** | Chosen. |

A volume has the log's records and addresses of its own, so one reader, one index and one scrub serve both. For a bucket, the same writer streams a
volume of any range with its feed and reports, and makes no local copy.

## Figures

All are for five operators on one machine, with format 1 traffic. The first three are single runs.

| What | Before | After | Target |
|---|---|---|---|
| A refilled disk over the original, at 20,000 and 60,000 tx/s | 1.3 to 1.4 | 0.91 and 0.99 | 1.1 |
| From an empty disk to `ready`, with 319 MiB of history and 16 cores for all five | Not run | 10 s, or 33 MB/s | 400 MB/s: **missed** |
| The same, with the limits on rates taken out | Not run | 5.9 s, or 57 MB/s | |
| From a kill to `ready`, idle, with 1.3 GB of log (median of six) | 0.22 s | 0.25 s | |
| The same with 10.7 GB | 0.24 s | 0.27 s | No growth |
| The archive's bytes for each transaction, in `BenchmarkLongLog` | 9.747 | 9.747 | No rise |

[The speed of a refill](refill-speed.md) has its profile, and later figures.
A start also reads each volume's summary. That was not timed on a large refilled disk.

A disk that 5c5849b had refilled was started with `retain = 256MiB` and killed twelve times. It kept its window, passed an audit, and was `ready` under 5c5849b again.

## Wrong guesses

**That all copying could go.** The first version only unlinked. The property test of retention then failed in all three seeds: the last release promises to keep the newest transactions
that fill half of `retain`, and on a quiet network those lie in the oldest files, among idle agreement. An idle operator of 21 writes about 120 kB/s, so at one transaction a second
unlinking alone would keep a few hundred times less of the feed than was promised. So that part of a file is compacted into a volume, once, where it used to be moved each time its file came due.
The same step migrates an earlier release's backfill, so there is no other migration. It needs room, so the reserve stays, but a refilled disk no longer needs one.

**That a passing check of the size meant much.** It passed while no condensed bundle with a position in it could be read back. The tests' chains listed only bare references. A test with a real feed found it.

**That a floor only rises.** A model tester had an operator prune, fetch everything again under `all`, and then start with a size and a bucket that was away. The old floor made it
delete what no bucket had. A volume now lowers the floor before it is sealed, and no floor excuses a file from waiting for its upload.

## Traps

- A lane can list a transaction of any age. A bundle that named its position would go when that is pruned, so only positions from 2 s before the block on are named.
- A page that the replica makes is logged even if the draft has it, since the next sync must cover it.
- A full disk under a backfill is not the peer's fault.
- A volume is as young as its newest position, so compaction gives distant ranges volumes of their own.
- The index of reports leaves out what volumes have. Release 5c5849b then sees holes, and not blocks that it cannot read.
- A table no longer goes whole with its first file. Only the pieces that need that file do.

## Followers

With `--keep-reports` a follower asks `/v1/reports` for a copy, which ends in the same importer and volumes as a peer's. It asks every 5 s, since for each request an operator
reads its log from the last checkpoint's mark. That cost is why it is off by default. It keeps no index in its log: a mark left there would stop retention once the flag was dropped.

## Not done

Reports still have a fetcher of their own. The holes of the feed and of the reports are independent, data of 87afc58 has the first without the second, and the simulator needs a backfill with no goroutines.
So the store is larger than before, not smaller.

## A disk that filled without a reserve

Hole punching was deleted at first, and five tests were given free room. That was a regression: such a disk needed up to 512 MiB freed, and 5c5849b could prune it.

| Option | Why not, or why |
|---|---|
| Hold the window in memory, and unlink its file | A crash loses it, and peers' disks fill at the same time. |
| Empty later files that hold nothing of a window | On a quiet network there are none. |
| **Punch holes wherever no window reads** | It takes no free space, and nothing that was not going anyway. |

So a start punches holes again. It needs no copying of its own, since compaction takes any address: it halves the first file until a part fits. It also records the floor first.
The five tests get no free room, as at e555d1c. The one with power cuts also passed once with a cut at every step.

An operator that 5c5849b had refilled with 468 MiB was left with no reserve on a full tmpfs, and started with `retain = 328MiB`. It was killed six times.
The seventh start took 3.6 s, and served its window with no peer running.

## Tests that were replaced

| Test | Now |
|---|---|
| `TestRetentionMovesBundlesWhole` | `TestCompactionKeepsBundlesWhole` |
| Two tests of waiting for the survey | They ask `Surveyed`, not `Claims`. |

Sizes in all these now count volumes. The archive's rig seals the draft at a clean stop, as a node does. The property test damages and deletes volumes too, and passed 120 seeds.

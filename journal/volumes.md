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

## Wrong guesses

**That all copying could go.** The first version only unlinked. The property test of retention then failed in all three seeds: the last release promises to keep the newest transactions
that fill half of `retain`, and on a quiet network those lie in the oldest files, among idle agreement. An idle operator of 21 writes about 120 kB/s, so at one transaction a second
unlinking alone would keep a few hundred times less of the feed than was promised. So that part of a file is compacted into a volume, once, where it used to be moved each time its file came due.
The same step migrates an earlier release's backfill, so there is no other migration. It needs room, so the reserve stays, but a refilled disk no longer needs one.

**That a passing check of the size meant much.** It passed while no condensed bundle with a position in it could be read back. The tests' chains listed only bare references. A test with a real feed found it.

## Traps

- A lane can list a transaction of any age. A bundle that named its position would go when that is pruned, so only positions from 2 s before the block on are named.
- A page that the replica makes is logged even if the draft has it, since the next sync must cover it.
- A full disk under a backfill is not the peer's fault.
- A volume is as young as its newest position, so compaction gives distant ranges volumes of their own.
- The index of reports leaves out what volumes have. Release 5c5849b then sees holes, and not blocks that it cannot read.
- A table no longer goes whole with its first file. Only the pieces that need that file do.

## Not done

Reports still have a fetcher of their own. The holes of the feed and of the reports are independent, data of 87afc58 has the first without the second, and the simulator needs a backfill with no goroutines.
So the store is larger than before, not smaller.

## Tests that were replaced

Hole punching is gone. A disk that filled wholly before it had a reserve, and whose oldest file holds part of a window, now needs the room that its log asks for.

| Test | Now |
|---|---|
| `TestADiskThatFilledWithoutAReserveIsPruned`, `TestADiskIsPrunedThoughTheFilesThatAreDueHoldOnlyItsWindow`, `TestADiskIsPrunedWhereverItsTablesBegin` | The start must lose nothing, ask for a bounded room, and prune with just that. This is weaker. |
| `TestAPowerCutWhileAFullDiskIsPrunedCostsNothingThatIsDue` | Its cases without a reserve get that room. |
| `TestAFullDiskWithoutAReserveKeepsBothWindows` | `TestAKillAtAnyPointOfAMigrationKeepsBothWindows`, with room for a few files. |
| Two known bugs of disks without holes, and the tests of `Hollow` and `Punch` | Deleted with that code. |
| `TestRetentionMovesBundlesWhole` | `TestCompactionKeepsBundlesWhole` |
| Two tests of waiting for the survey | They ask `Surveyed`, not `Claims`. |

Sizes in all these now count volumes. The archive's rig seals the draft at a clean stop, as a node does. The property test damages and deletes volumes too, and passed 120 seeds.

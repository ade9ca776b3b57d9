# A disk that filled without a reserve could not be pruned

| | |
|---|---|
| Found by | A model tester of the fixes to storage. |
| How it showed | Five operators of 87afc58 whose disks had been replaced, and then filled, stopped at every start with a lower `retain`. Each needed 214 MiB freed, and said only that the disk was full. |
| Cause | The oldest file held part of the window. Deleting it first would lose that, and copying it first takes space. |
| Fix | A start punches holes in the files that are due, wherever no claim reads, moves as much as then fits, and repeats. It takes nothing that deleting those files would not, so there is no new record: after a crash the holes are damage to what was going anyway, and the next start goes on if the files are due or the disk is full. A node that still lacks room logs how much. On a full disk no table holds a file back, if all that a restart needs of it is claimed. |
| Test | `TestADiskThatFilledWithoutAReserveIsPruned`, `TestADiskIsPrunedThoughTheFilesThatAreDueHoldOnlyItsWindow`, `TestADiskIsPrunedWhereverItsTablesBegin`, `TestAFullDiskKeepsWhatARestartNeedsBeyondTheWindow`, `TestAPowerCutWhileAFullDiskIsPrunedCostsNothingThatIsDue`, `TestAFullDiskWithoutAReserveKeepsBothWindows`, `TestHollowSparesWhatItIsToldToAndAllFromTheMarkOn`, `TestARunningNodeSaysHowMuchRoomRetentionLacks` |
| Cost | Such a start took up to 32 s for 506 MiB, with five on three busy cores. Full disks were tried on tmpfs only. Positions that are older than the window may go up to a table sooner. It needs 16 MiB of whole blocks that no window reads: in logs of 87afc58 at 5, 100 and 1,000 tx/s, 76%, 32% and 13% of the blocks had nothing of the feed. |
| Tried and failed | Freeing only the files that were due already: after a backfill the one such file was all window. Keeping every byte between the records of a stretch of reports: the first stretch spans the whole backfill. Sparing the file that has the last durable catalog, and the table with the newest positions: 87afc58 wrote one every 256 MiB, and three operators of ten stayed stuck. Waiting for a table that began just before the retained size: a model tester found four of fifteen stuck. Waiting for the floor when nothing was due yet: a disk that filled just after its backfill stayed stuck, and logged no size. |

## Three more disks that stayed full

Model testers found these, and the first two had expected failures.

| Case | Cause | Fix |
|---|---|---|
| The last durable catalog lay early in the files that were due. | Nothing after the archive's mark was punched, and a newer catalog needs room. | The archive lists what it needs there, as it does below its mark. After a crash the rest reads as damage to what was going anyway. |
| The file system has no holes. | Nothing was freed. | Each file is cut off after the last span that it keeps. |
| The node had stopped at a quota that NFS, ZFS or an old Linux does not tell. | The start saw free space, so it kept its reserve and failed while it compacted. | A start tries a write. If that meets a quota, only what the folder gives up counts as free. |

The tests are `TestAFullDiskThatLeavesLittleToPunchIsPrunedDespiteAPowerCut` and `TestAtAQuotaThatTheSystemHidesOnlyWhatIsDeletedIsFree`. No real quota or file system without holes was tried. Each start writes 1 MiB more.

**What is left.** A hidden quota gives no warning before the first failed write. Only writing finds it, and probing for the spare gigabyte would itself fail the log's writes.
A disk with no reserve stays full if its files all have a second name, or if it has no holes and each file ends with part of a window. Freeing it would destroy a backup or the only copy, so the node logs how much room it needs.

# Lowering `retain` on full disks deleted positions that it must keep

| | |
|---|---|
| Found by | A model tester of the fixes to storage. |
| How it showed | After safe replacements, five equal disks filled, and each operator lowered `retain` as the runbook says. 29,600 of the 32,600 positions in the window were then at no operator, and all were `ready`. |
| Cause | A disk too full to move due positions deleted their file anyway if they were its oldest, counting on a peer's copy. After a backfill that was nearly the whole window, and every peer did the same. |
| Fix | Due positions are never deleted for lack of room. So that pruning still needs no free space, a node keeps the room for moving them in a file, `reserve`, and gives it up when the disk is short. |
| Test | `TestAFullDiskGivesUpNothingThatIsDue`, `TestAWhollyFullDiskIsPrunedAndKeepsItsWindow`, `TestABusyLogThatIsInOrderNeedsNoReserve` |
| Cost | Up to about 512 MiB of disk where the oldest files hold part of the window. A disk that filled under 87afc58, or before it had room for a reserve, has none, and is [pruned in steps](bug-full-disk-without-a-reserve.md). |
| Tried and failed | Deleting later files first was rejected, as on a quiet network every file holds part of the window. |

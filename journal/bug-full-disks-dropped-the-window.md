# Lowering `retain` on full disks deleted positions that it must keep

| | |
|---|---|
| Found by | A model tester of the fixes to storage. |
| How it showed | After safe replacements, five equal disks filled, and each operator lowered `retain` as the runbook says. 29,600 of the 32,600 positions in the window were then at no operator, and all were `ready`. |
| Cause | A disk too full to move due positions deleted their file anyway if they were its oldest, counting on a peer's copy. After a backfill that was nearly the whole window, and every peer did the same. |
| Fix | Due positions are never deleted for lack of room. The file stays until they can be moved. |
| Test | `TestAFullDiskGivesUpNothingThatIsDue` |
| Cost | A wholly full disk whose oldest file holds due positions, as on a quiet network, needs up to 500 MiB freed before it can prune. The release promised to need none. |
| Tried and failed | Nothing. |

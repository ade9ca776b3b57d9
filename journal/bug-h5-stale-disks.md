# Accidents that counted as lost disks, and a halt that named too few

| | |
|---|---|
| Found by | Model testers of the operator's tools and of disks. |
| How it showed | A mistyped `data_dir` or an unmounted volume made an operator stale, and more than n-q of those halt the network. The halt's message named two or three of four. A first remedy, which searched similar paths for the data, refused the runbook's step of moving a disk's data aside. |
| Cause | A node had no record of where its data was. Stale operators were inferred from their requests for a renewal, which one that is catching up does not send. |
| Fix | The note beside the key has the last path and its volume. Another path is refused while that one holds the data; the same path never is. Each operator's `Progress` says whether its disk is stale. |
| Test | `TestAMistypedDataDirIsRefusedAndAnEmptyDiskRejoins`, `TestOnlyAVolumeThatIsNotMountedStopsAStart`, `TestEmptyDisksBeginNoSecondHistoryWhileItsHolderIsAway` |
| Cost | None measured. A node that cannot write its key's folder warns, and has no such guard. |
| Left | With more than n-q disks truly gone the network stays halted. Any way on could lose a receipt. |

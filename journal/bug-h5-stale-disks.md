# Accidents that counted as lost disks, and a halt that named too few

| | |
|---|---|
| Found by | Model testers of the operator's tools and of disks. |
| How it showed | A mistyped `data_dir` or an unmounted volume made an operator stale, and more than n-q of those halt the network. The halt's message named two or three of four. A first remedy, which searched similar paths for the data, refused the runbook's step of moving a disk's data aside. |
| Cause | A node had no record of where its data was. Stale operators were inferred from their requests for a renewal, which one that is catching up does not send. |
| Fix | The note beside the key has the last path and its volume. Another path is refused while that one holds the data; the same path never is. Each operator's `Progress` says whether its disk is stale. |
| Test | `TestAMistypedDataDirIsRefusedAndAnEmptyDiskRejoins`, `TestOnlyAVolumeThatIsNotMountedStopsAStart`, `TestEmptyDisksBeginNoSecondHistoryWhileItsHolderIsAway` |
| Cost | None measured. A node that cannot write its key's folder warns, and has no such guard. |
| Left | With more than n-q disks truly gone the network stays halted. With more than q-f-1 gone, any way on could lose a receipt. Between the two, `TestThreeCurrentDisksOfFiveResumeTheNetwork` is expected to fail. |

## A way on

A stale operator would sign that it abstains, and n-q+f+1 timeouts would open a view if all the rest abstain. Any quorum of commits shares an honest signer with those. The model has this as `ABSTAIN`, with a liar and two views.

| Disks wiped | Result |
|---|---|
| 2 | Safe in 1,960,001 states |
| 3 | Safe in 13,482,477 states |
| 2, and one more rolled back unnoticed | Two processes vote in one view, with the rule or without it |

It was not built, for these reasons.

- It spends the quorum's margin. With nine stale disks of 21, six liars or unnoticed old disks could lose a receipt. Now that network halts, and resumes whole if the disks are found. Snapshots that are restored together are a likely cause of both faults at once.
- Two views do not reach a stale operator's first timeout after its silence.
- An opening is stored, and the start-up exchange also decides where a lane restarts. Both would change, and the model has no lanes.

# The simulator's judge called a documented halt a breach

| | |
|---|---|
| Found by | Simulator seed 404000437. |
| How it showed | One operator of five started on an empty disk, and another was down for the next 20 s. The judge demanded receipts after 10 s. |
| Cause | The judge gave every operator 10 s from its start. But one on a stale disk [counts as faulty](../docs/operators.md#stale-disks) until a quorum of others has answered it, so two of five were faulty. |
| Fix | The 10 s begin once the faults leave such an operator a quorum of others. The product is unchanged. |
| A second bug | That excuse went on after the operator had voted again, since the simulator clears its mark only when it draws another such fault. So it covered a later pause beside one dead operator. It now ends at the first vote. |
| Test | `TestAnEmptyDiskComesBackOnceAQuorumOfOthersIsUp`. `TestTheJudgeExcusesAStaleDiskOnlyWhileItLacksAQuorum` stops the feed, and the judge must object 10 s after the excuse ends. |

# Seeds now draw liars that keep a needed operator behind

**The problem.** A model tester [halted the network in five ways](bug-a-needed-laggard-could-not-catch-up.md) that thousands of seeds had missed.
Agreement keeps and fetches 1,024 blocks, and a usual seed has about 300. No drawn liar withheld a vote, and few stopped while an operator was behind.

**The limits.** `consensus.Config.Shrink` divides the blocks that are kept, in reach, unfinal and uncertified, and the certificates that may wait.
Seven seeds of eight divide them by the tick over 10 ms. So each limit spans as much time, and as many checkpoints, as on a real network with that tick, and a failure is one that such a network can have.

**The lies.** A third of the seeds have a `Plot`. Its liars pad a view's first block, withhold the commits of checkpoints for 11 to 24 s, or withhold all commits and offer a checkpoint that only they can.
The other lies, the laggard's absence, its peers' restarts and a crash in its join are left to chance. The liars stop as the storm ends. No limit of the judge changed.
`Conspire` draws all this with dice of its own after `Stretch`, so tests that name a seed keep their stories.

## With each fix taken out

Seeds 1 to 300 have 106 plots, and all pass on 655d0623. Each failure below is "receipts resume".

| Case | Taken out | Seeds that fail | The first |
|---|---|---|---|
| 2 | Fetching at any distance | 18 | 9 |
| 1 | That, and refusing a padded view | 8 more | 1 |
| 3 | What a start keeps and counts | 9 | 9 |
| 4 | Passing on a certificate, leaving a stalled window, and fetching at any distance | 3 that pass without the last alone | 134 |

For case 4, only the 30 plots that withhold all commits and do not pad were run.
With fetching at any distance left in, no seed found case 4, and its own story passed too: the laggard gets the checkpoint's block, and then takes the certificate as it did before.
Case 5, and a joiner held on a pruned window, were not tried on their own. No liar offers an old checkpoint.

## What failed

- **Lies drawn one by one** found case 4 in none of 106 plots. Drawing three kinds of plot, each with the times that suit it, also raised case 2 from about 4 seeds to 18.
- **Cutting the laggard off from all honest peers** did not lead it to the liar's checkpoint, since after a start it waits for a quorum. Now only its bulk links to them are down.
- **Sending the padded proposal once** could lose it. It now goes in place of each of the liar's own.

## What fresh seeds found

| Seeds | Kind | Failed |
|---|---|---|
| 298 | The plots of seeds 1 to 900, on an earlier draw | 632 |
| 178 | From 770000000 | 770000095 |
| 80 | From 771000000, with `--seams` | None |

Neither is a halt. Receipts resumed after 7.4 and 5.8 s, against the simulator's 5 s and the 10 s that is promised after an outage.
In both, a machine 40 times slower than a real one must order 15 s or more of calls of up to 65,536 bytes, since the liars left no later checkpoint.
The first is in `TestReceiptsResumeInTimeThoughTheQuorumNeedsSeveralJoiners`.

[One more halt](bug-a-restored-checkpoint-stranded-a-laggard.md) took a story. No seed has three joins whose gaps stay unfilled.

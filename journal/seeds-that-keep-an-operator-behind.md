# Seeds now draw liars that keep a needed operator behind

**The problem.** A model tester [halted the network in five ways](bug-a-needed-laggard-could-not-catch-up.md) that thousands of seeds had missed.
Agreement keeps and fetches 1,024 blocks, and a usual seed has about 300. No drawn liar withheld a vote, and few stopped while an operator was behind.

**The limits.** `consensus.Config.Shrink` divides the blocks that are kept, in reach, unfinal and uncertified, and the certificates that may wait.
Seven seeds of eight divide them by the tick over 10 ms. So each limit spans as much time, and as many checkpoints, as on a real network with that tick, and a failure is one that such a network can have.

**The lies.** A third of the seeds have a `Plot`. Its liars pad a view's first block, withhold the commits of checkpoints for 11 to 24 s, or withhold all commits and offer a checkpoint that only they can.
The other lies, the laggard's absence, its peers' restarts and a crash in its join are left to chance. The liars stop as the storm ends. No limit of the judge changed.
`Conspire` draws all this with dice of its own after `Stretch`, so tests that name a seed keep their stories.

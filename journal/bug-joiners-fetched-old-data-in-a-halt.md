# Joiners fetched old data while the quorum waited for their votes

`TestReceiptsResumeInTimeThoughTheQuorumNeedsSeveralJoiners` was an expected failure. In its first seed, four of nine operators join on slow machines, and the quorum needs two of them. Counting each one's messages showed 4 to 7 MB of old data in 4 s, which took up to a quarter of its time.

In a halt, an operator fills its checkpoint's window at once if a peer has long asked for an offer, unless it trails. But nobody trails in a halt. So each joiner did that for the slowest of them, before it had ordered the final blocks itself.

It now orders those first, unless it is stuck. `TestAJoinerWithFinalBlocksToOrderCatchesUpThoughTheNetworkStandsStill` holds that rule.

With the same faults and ten seeds, receipts took over 5 s in three before, and in one after. The others took 3.6 to 5 s. **So the issue stays open.** A joiner goes on asking for offers while it fetches one, and one joiner read each old segment about three times.

## Saturated processors

In the two tests of those, each process waits up to 1 s for every 4 ms that it runs. Long after any restart, the feed then trails by 3 to 5.7 s at every operator, since a block takes about seven steps. The new disk has the whole feed after 24 s, but no operator is ready. After a restart, the first block is final in 5.5 s. We found no work to spare there, and changed nothing.

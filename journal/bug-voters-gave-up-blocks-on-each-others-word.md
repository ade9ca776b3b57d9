# Voters gave up blocks with receipts, one after another, on each other's word

**Found by** a model tester, in the simulator, from what [the join's design](a-vote-is-a-promise-to-keep.md) had left unproved. It was not shown on real operators. Release 0.7.0 gives such blocks up without asking.

**How it showed.** Among five operators, one was away, and only a liar saw the certificates of some blocks. The three honest voters restarted in turn.
The liar served each a later checkpoint and its window, but said that it had pruned the proofs. Each voter jumped, and then only the liar had 18 positions with receipts.
It took 40 s in which commits and certificates were lost on the way to the voters, and no more calls. With later calls, the proof of one of those saved the last voter's copy.

**Cause.** A joiner gave a block up once all but f peers said that they lacked it. Two of those were voters that had the block in their logs, and no certificate to archive it with.

**Fix.** A refusal already says whether the peer has pruned a position, has a hole there, or has a feed that ends before it. The last kind now counts only once f+1 peers say that they have pruned the position.
The same rule guards a joiner's own checkpoint. No message changed, and 0.7.0 answers in the same way.

**What would not do.** Never to count a peer that is behind: among nine, two that return after the others have pruned would wait for each other while two more are dead.

**Tests.** `TestVotersDoNotGiveUpBlocksOnTheWordOfPeersThatAreBehind` and `TestAPeerThatIsBehindCountsAgainstAProofOnlyOnceAnHonestVoterHasLetItGo` fail without the fix.
`TestAJoinBringsTheProofsThatPeersHaveAndGivesUpThoseThatTheyLack` had a joiner give up a position beyond every peer's feed, which was the bug. It now uses a pruned one.

**Cost.** Such a joiner waits until another voter has archived the block.

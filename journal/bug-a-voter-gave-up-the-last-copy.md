# A voter jumped over the last copy of blocks with receipts, because its peers had holes there

**Found by** reading what [the join's design](a-vote-is-a-promise-to-keep.md) had left unproved, and then shown in the simulator. It was not shown on real operators.

**How it showed.** An operator committed to a second of blocks, saw none of their certificates, and was away for 15 s. Its peers answered as release 0.7.0 does once it has jumped over those positions.
The operator had the only copy, in its log, and jumped too: 47 positions with receipts were gone. If two of the peers were only behind, it waited for ever instead.

**Cause.** It asked only for the proof of each block's last entry, which lay in the hole. And a refusal meant too much: a failed read, a position that had just come, and a hole that a replay would refill all said "I have gone on without this".

**Fix.**

- The proof of one position has the tree's edge before it. So a proof of a block's last entry, or of the next, proves that block and all before it. So does the checkpoint's own certificate, if no call followed. A jump ends with a block, so the entry after a hole is such a proof.
- A node says that it has gone on without a position only below the checkpoint that it has stored. Otherwise it answers `behind`, which 0.7.0 reads as any other lack.
- A block is given up once all but f peers refuse both entries, and either f+1 have pruned them or more have gone on without them than f and all who can be missing from a quorum: 3 among five, 5 among nine and 12 among 21.

## Why that is safe

Take a final block B, and the first certificate that was ever made for B or a later block. Nobody could jump over B before it existed. So each honest signer ordered B, and has it in its log. All but a quorum may not have signed: f among five or nine, but six among 21.

Suppose that one of those signers is the first to give B up, before any honest operator has pruned it. Then that many peers said that they had gone on without B. But no honest signer says so: it archives B before it stores a later checkpoint, and the log keeps that order through a power cut.
That leaves f faulty operators and those that did not sign, which is one too few. An operator that has lost B with its disk, or that jumped over it under 0.7.0, counts among the faulty.

With more such operators, the voter whose log goes furthest still keeps B if its log reaches the end of their hole. If no upgraded operator's log does, nobody honest can prove B, with any design.

## Why nobody waits for ever

Take the checkpoint that the waiting operator has fetched, and any position in it. Two quorums share an honest operator, so one signed both that checkpoint and the first certificate over the position.
It has not gone on without the position. The checkpoint's certificate, which the joiner passes on, publishes all that it has ordered, and it then serves the proof.

That leaves blocks which it has pruned, and networks with over f holes. The wait then ends by the counts above, once the peers that are behind have joined too.
It is not proved that they are always reached. With f operators silent, f or fewer that have pruned, and too few holes, the rest could wait for each other.

The threshold was 3f, which is the same among five. Among nine, two that waited beside two dead ones would have waited for each other.
It was then 2f+1, until a model tester saw that this argument took a quorum for n-f. From 13 operators up, liars and honest absentees could have made that count alone. Only a unit test showed it.

**Not built.** Storing a block with no proof, to jump at once. It needs a new format, and nobody could be served from it.

**Tests.** `TestAVoterKeepsBlocksThatAllItsPeersHaveJumpedOver` fails in all three cases without the fix. `TestAHoleIsDeniedOnlyBelowTheCheckpointThatTheNodeGoesOnFrom` and `TestAPeerThatIsBehindCountsAgainstAProofOnlyOnceAnHonestVoterHasLetItGo` have the proof's hardest counts.
The simulator now checks the proof's premise on every refusal: no sound operator denies a position that it committed to. The old code broke that rule in none of 131 seeds, since a power cut leaves such a hole only just after a jump.

**Cost.** One more small request for each block whose last entry a peer refuses. No format changed.

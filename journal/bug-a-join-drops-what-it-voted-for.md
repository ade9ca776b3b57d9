# A join after a blackout dropped the last copies of a certified block's segments

**Found by** a model, by reading, while it checked whether a lane's restart can lose a segment. It was then reproduced in the simulator. Release 0.6.0 drops segments in the same way, but joins less readily. It was not tried there.

**How it showed.** Among five operators, a liar kept its last segments from one honest operator. Only those two learnt that a checkpoint was final, and then all lost power for 10 s.
The other three came back, found that checkpoint on offer from f+1 peers, and joined. No block was ordered again. That happened in 4 of 12 draws, and nothing that had a receipt was lost.

**Cause.** A block's voters are who its segments are fetched from. But a joiner dropped every segment that had arrived over 8 s ago, to bound its memory, and the blackout had made them all that old.
A second gap was like it. A voter spares the old segments of a block that it has prepared, but it forgot that at a restart.

**Fix.** Each segment remembers the latest watermark of a block that was voted for or ordered with it. A join spares those that are kept for a block after its checkpoint.
A start keeps all that it holds up to the tips of the blocks in its log.

**What was not enough.** Counting the 8 s back from the final head, and not from the clock, passed the same test in one line. But liars can hide finality for longer than that, and then reveal it.

**Tests.** `TestVotersThatReturnAfterABlackoutKeepWhatTheyVotedFor`, and two in `internal/core/lane/kept_test.go`.

**Cost.** A joiner holds what it voted for until it picks a later checkpoint. No format or agreed rule changed.

## A lane's restart loses nothing

A restart drops the author's own segments that no final cut has taken, though a certified block may need them. That block's other voters have them in their logs.
They are a quorum less the author, so at least 9 of 21 or 2 of 5 are honest, and they now keep them. The author fetches them back, which costs it time. So that was left as it was, until [it did matter](bug-a-lanes-restart-starved-a-replay.md).

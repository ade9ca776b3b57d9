# A joiner dropped the segments that a rewind needed, and then passed over blocks that it had committed

**Found by** the simulator's seed 5000110, with [the rules of a vote](why-the-tests-missed-the-join.md) and the other fixes of the join in place.

**How it showed.** An operator was down for 7 s, ordered its log again, and waited for a checkpoint. It then learnt that its last two blocks had lost a change of view, and rewound. It could not order the blocks before those again, and jumped. It lacked 13 positions that it had committed, until backfill came. Others had them, so nothing was lost.

**Cause.** A joiner drops segments that are over 8 s old, to bound its memory. It spared those of blocks that it had yet to publish, and only while it was at work or the network had halted. But a rewind goes back to the last savepoint, and voids all that is sealed since.
[A lane's restart](bug-a-lanes-restart-starved-a-replay.md) had the same mistake, for the own lane. The only other pruning stops at a retained checkpoint, past which nothing rewinds.

**Fix.** A joiner spares all segments up to the cut of its highest pledged block.

**Tests.** `TestAJoinerThatRewindsKeepsWhatItCommittedTo` fails without the fix, as it does with 3 of 5 other seeds of the story. `TestAJoinKeepsOnlyWhatIsPledgedOrWasVotedForAfterItsCheckpoint` covers the lanes.

**Cost.** A joiner holds those segments until it jumps. They do not grow while it waits, since it then orders no block above that one. No format or agreed rule changed.

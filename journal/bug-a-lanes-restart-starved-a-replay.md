# A restart of the lane dropped segments that a rewind needed, and a join then passed over committed blocks

**Found by** the simulator, with a trial rule that no join may leave a hole where the operator had committed. It was one run of about 1,400, with crashes aimed at checkpoints, and with [the first fix](bug-a-join-lost-calls-with-receipts.md) in place.

**How it showed.** An operator restarted, ordered its log, and restarted its lane. A change of view then made the ledger rewind. It could not order the same blocks again, took that to mean that it had never committed to them, and jumped.

**Cause.** A lane's restart drops the own segments that no final cut has taken. [That was thought safe](bug-a-join-drops-what-it-voted-for.md#a-lanes-restart-loses-nothing), since they can be fetched back. But a joiner fetches no segments.

**What failed.** At first the restart waited until the log had been ordered once (d2100d1f). That does not cover a rewind, and it kept the lane silent for longer.

**Fix.** The restart sets aside the segments of any block that was voted for or ordered. They return to the lane if such a block is checked or ordered again, and go once a retained checkpoint has passed it.

**Test.** `TestARestartOfTheLaneKeepsItsSegmentsOfABlockThatWasVotedFor`.

**Cost.** Those segments stay in memory for a few seconds more.

# Bare acks, restartable lanes, and validity after the order

Four places where the lanes depart from the starting design. These were decided by argument, then tested by the simulator and the
liars; none was built both ways.

**Acks are heights, without hashes.** With hashes, a segment carries 840 B of acks, and a voter can tell whether an ack "extends
the agreed tip" only if it holds the other branch. Truncated hashes can be ground. Heights cost about 2 B each. They mislead only
if the lane has forked, and a leader that fetches what is acknowledged then holds two signed headers that prove it. So a proved
fork exempts that lane from the must-include rule, and nothing else does. What this cost: the simulator found that one twin could
stall the chain, because segments were fetched by height alone; requests now carry the tip's hash. The liars found that each
return of a forked lane cost a view change, so the bench went from 5 s to a minute.

**A lane restarts rather than resumes.** After a lost disk, no number of peers can show that a higher segment is not held by
someone. A segment with no parent may follow any lower one, and its height comes from the clock, so it needs no memory and no
block that records an incarnation. The same step rescues a lane that was cut off: streaming its stale backlog would have cost
about 200 MB for 2 s of 150,000 tx/s.

**The order sees only references.** The starting design drops an ID's other references once it has a position. Treating a repeated ID like
a bad signature, as a filter on the output, makes a reference 32 bytes instead of 64 and the order a function of the lanes alone.

**The cap on lonely entries is applied by the ledger, not by voters.** As a rule on cuts it would make a prepare vote wait for the
parent's ordering, which ends pipelining. The ledger skipped entries past the cap, and now [bars the lane](lonely-cap.md). I assumed honest lanes would never reach it and
wrote nothing to ensure that; the liars' floods did reach it, and honest lanes now stop relaying and admitting first.

**One log.** Bodies are written once, on arrival, and the feed points at them. A separate archive would have been simpler, but
writes each body twice: about 200 MB/s in a burst. The first bug came from this: a restart's mark was set to a body's address,
in the middle of a record, and read as damage (852327e).

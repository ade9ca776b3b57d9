# One stamp, and what a 202 waits for

Model testers found both bugs in 5c5849b. In each, an operator answered by one fact while the promises went by another. [The cost](door-lease.md#cost) was measured together with the door's lease.

## The stamp

The desk estimated a frame's stamp to judge its expiry, and the merge estimated it again for the lane. They differed by the time from door to core.
With 15 ms of that and an expiry 8 ms past the limit, all five operators listed a transaction and the ledger skipped every report. A resend did nothing, since its run still counted as listed.

| Option | Result |
|---|---|
| Subtract the transit in the desk's test | It mends that case, and leaves two estimates that part whenever the offset moves. |
| Stamp at the core | Not built. The link's delay would decide races. |
| **Compute it once, and carry it through the merge** | Chosen. The merge only raises it, unless the clock is set back. The lane tests it again with the ledger's own predicate, and refuses if that fails. |

The simulator had missed this because its doors took no time to reach their desks, and few expiries were near the limit. It now has both, and fails if the real ledger skips an honest lane's only report.
With the old test of expiries put back, at least 10 of its first 60 seeds fail. With the fix, 400 further seeds passed, 150 of them with changes of committee.

## The 202

It waited until 2f+1 lanes had acknowledged the segment. That needs only stubs, so the only body could be lost with its operator.

| Option | Result |
|---|---|
| Always send the body with the segment | Not built. An acknowledgement still would not vouch for a body, and promise 4 counts listings. |
| Wait for the position, as a follower does | Not built. `wait=false` would gain nothing. |
| Look up every listed ID among the waiting callers | Not built. One POST would cost every streamed transaction n lookups. |
| **Count the listers of the caller's run** | Chosen. A streamed frame costs one test of a flag that is already loaded. If peers list the ID within another frame, the caller waits for its position. |

The own lane is not counted, since its report may not be durable yet. With f dead, 3f others remain, which is enough.

These are simulated waits for a 202, with one POST to each of 21 operators on the world's map:

| Median and longest, ms | Before | After |
|---|---|---|
| Forwarded, the default | 197, 274 | 181, 248 |
| `forward=false`, to one operator | 201, 273 | 345, 482 |

The second row is the case that could be lost: the peers must now fetch the body first. The first no longer waits for the desk's 50 ms tick.

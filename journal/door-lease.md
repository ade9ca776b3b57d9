# A door's lease

## The problem

A lane waits 1 s for a silent door, and then relays from its peers what that door has read, behind later transactions. [Nobody refused it](bug-relayed-while-its-door-stalls.md).
No bounded wait can keep the place, so the answer has to be a refusal.

## Options

| Option | Result |
|---|---|
| Refuse the late copy at the core | An earlier trial failed. In simulation the estimate of the door's offset absorbed the stall, so the copy did not seem late. The refusal would also wait for the link. The merge now keeps what it has passed by the door's stopwatch, which no estimate moves. |
| Stop reading while the core is silent | Not built. The client would lose its place just as silently. |
| End the session | Not built. Every client would connect again, perhaps in an overload. |
| Refuse, but hand over new frames as usual | Not built. A paused core would list all that its doors had refused. |
| A lease from the oldest unacknowledged batch | Not built. It misses frames that are stuck in the door's own checks, and a door that was paused. |
| **A lease from the time up to which the desk has heard all** | Chosen. The lane's own patience runs from that time. |

The [rules](../internal/door/README.md#the-lease) need no new packets, since the lease rides on the times that begin each write.
The desk also says how far the lane has passed. Without that, a door that was paused together with its core would have to refuse frames that had lost nothing.

A door cannot know whether an unacknowledged frame arrived. So up to 900 ms of frames may be refused and then listed, in their true places.
The exception is what was read as the leases lapsed. Only some doors hand that over, so the other lanes relay it, perhaps behind later calls: about 12 of 4,503 such calls, in six pauses of all five cores.

80bedd6 had a woken core refuse what its door had refused, on ordered streams. That left no swap in the same trial. But with four of five paused, 243 and 369 calls were then swapped, against none:
the fifth had listed them, and the four now relayed them late. So it was taken back. A cure would have to ignore Releases until the relay has caught up.

## What went wrong

The first version made a cut-off door worse. Clients leave a door that falls silent, and its refusals looked like life, so they stayed until the link ended after 5 s. No test saw that. The door now closes the streams that it refuses, if it is cut off and has siblings.

These are of the partition in `tidelab run workloads/doors.json --rate-scale 0.5 --client-scale 0.2`, run twice each on ten cores of a busy Xeon. The checker passed all.

| | p99, ms | Longest, ms |
|---|---|---|
| 5c5849b | 1,434 and 1,397 | 2,048 and 2,049 |
| With the lease | 3,064 and 4,293 | 5,114 and 5,240 |
| And closing those streams | 1,421 and 1,343 | 1,806 and 1,790 |

One run of the middle row had 38 transactions ahead of an earlier one of their client. That was not traced, and the other five runs had none.

A door holds a stream's later refusals until the desk's heartbeat, which a cut-off door never gets. The lease's tick sends them.

## Cost

Keeping the IDs first took 120 ns a transaction, with a record for each. With one for each frame it takes 24 ns (`BenchmarkLease`, frames of 1,000).

The lease was measured together with [one stamp and the new 202](one-stamp-and-the-202.md), applied to 5c5849b. The load was `doors.json` with no faults and 500 retail clients, at 20,000 tx/s for 10 s, with `--cores 2`. The checker passed all.

| CPU µs a transaction | 5c5849b | With the three fixes |
|---|---|---|
| `--doors 1` | 42.9, 42.1, 43.7 | 43.2, 43.5, 43.7 |
| `--doors 0` | 36.3, 32.9, 34.5 | 36.1, 37.5, 35.0 |

The means rose by 1.3% and 4.7%, which is within the spread of 5c5849b's own runs. In a profile the new code had 2 of 624 samples.
The machine was too busy to compare waits: in the last run with the fixes, the generator was 1.8 s late and the p99 was 5.6 s.

At bb94f94, one run of a surge to 200,000 tx/s, twice the peak, with a core for each of five operators and `--ignore-advice`, let no lease lapse. It had no separate doors, and was not checked.

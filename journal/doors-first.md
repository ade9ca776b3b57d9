# Doors first

> **Partly replaced** by [Being behind](being-behind.md).

[Being behind](being-behind.md) has since removed the backlog's wait for the doors, and replaced the rule for awaiting a checkpoint.

## The problem

On [21 machines](bundles-at-full-size.md#the-fifth-question), an operator that lost a quarter of its cores fell behind in a burst and stayed there. A restarted one took 4 to 7.5 s to open its log, 2 s more to begin, and two joins to be in step.
Their logs, counters and profiles showed four kinds of work that only trouble made:

| Seen | Cause |
|---|---|
| Slow operators asked for up to 250 segments a second, received 65 to 108 MB/s in place of 17, and hashed 2.4 times as much. | A final cut moves the end of a lane past the segments that wait for their runs. Those then no longer counted as being here, so copies were asked for, which waited too. |
| They wanted up to 54,000 runs a second. | A backlog takes any share of the processors that it can get. The doors then shed frames, or left them in the sockets, and those were fetched and checked. |
| A join ended 2 to 3 s behind. | Its checkpoint was older than the clients' return, so all frames between the two were fetched. |
| With five dead, **healthy** operators spent 27% of their time on lookups of old bundles. | Each decoded a piece of up to 4,096 entries two or three times. |

What peers spent on supplying the slow was under a tenth of a core.

Five operators of two cores show the same on one machine, at 170,000 to 200,000 tx/s. One is killed for 6 s, or shares each of its cores with a spinning process for 6 s. Neither was back 8 s later.

## What each change gained

One unchecked run each, on a busy machine. Each row adds to the one above.

| Change | Restarted | Slowed |
|---|---|---|
| None | 3.2 s behind and losing, with 13,000 to 39,000 wants a second | 4.5 s behind and losing, with up to 66,000 |
| The backlog waits while the doors are 50 ms late | No better, on a disturbed host: it had shed frames during the join | Not run |
| A join waits for the next checkpoint, if much is lacking after this one | No wants. In step 5.5 s after it began, and then behind again | In step within 2 s of the spell's end |
| No copies of what waits below a final cut, and no relays while it trails | In step after 4.5 s, and stayed so. Requests fell from about 45 a second to none | Within 1 s |

Late links that still deliver now count as bringing their segments too. That has no figure of its own, and nor has a join's waiting for the doors.

Three of 13 operators with one core each were killed for 7 s at 70,000 tx/s. Nothing was refused, and p99 was 708 ms while they were away and 752 ms as they returned.
One of five that had 30% of its cores for 16 s never kept up. The others carried 200,000 tx/s with no refusal.

On 21 machines at 525bfab3, four of the five restarted were in step 7 to 8 s after opening their logs, at their first join, and the fifth after 18 s. That **misses** the target of 3 s. Only an operator whose host took 57% of its time stayed behind.

## A join stopped the lane

In that run nothing was final for 6 s after five died. The sixth was in a join, which the waits above had made longer, and it signed no segment meanwhile.
Among 21 a quorum is 15 votes, but the watermark needs 16 lanes. Five or nine operators cannot show that, since there the two are equal.

The lane now goes on through a join, empty and with its old acknowledgements. And an operator waits for neither doors nor a later checkpoint unless it hears a quorum of others.

A later run, on other machines, had no such silence. It ordered 260,000 of 400,000 tx/s with five dead, and 329,000 as they returned, where the first had 228,000 and 163,000.
Other changes share in that. The five took 3.1 to 4.7 s to open their logs, and were first in step 3 to 15 s later.

## The start

A log of 21 lanes from `tidelab solo`, cut off after 8 s at 400,000 tx/s, was opened on eight cores, three times in turn. That took 3.1 to 3.6 s, and now takes 1.3 to 1.7 s. `BenchmarkStart` has the first two rows.

| Work | Processor seconds before | After |
|---|---|---|
| Rebuilding and hashing segments | 1.9 on one goroutine | As much, on all cores |
| Finding what to relay: a map was searched for each lane's entry | 1.5 on one goroutine | 0.3 |
| Reading the checkpoint's window, which hashed every call's body | 4.5 on all cores | 2.0 |

The window was all 3.2 million positions, since some transactions live for 10 s. Peers read it in the same way for a joiner.
On the 21 machines, opening took 2.2 to 3.5 s, and beginning 0.6 to 1 s.

## A slow operator that is needed

One of five was dead, and another had 0.8 of its two cores, with 170,000 tx/s offered. With 1.1 cores it had carried about 160,000, so it should manage about 115,000.
Five runs since [cutbacks](cutting-back.md) gave 71,000 to 92,000, which **misses** that. Its wish is outvoted, so the others shed only once the lag is over a second, and it then runs on to 2 to 4 s.

The poll was then changed to heed the lowest wish when f are absent. Alone, that gave 53,000 and 54,000. With the wait in late doors' sockets counted as a queue, it gave 87,000, 130,000, 118,000 and 46,000, and in three of those the lag stayed under 2 s.
The host was too disturbed to tell, so both are left out. They are worth trying on idle machines.

## What failed

| Tried | Result |
|---|---|
| Asking for nothing in bulk while the doors are late, even when not trailing | With one of five dead and another at 40% of its cores: 118,000 against 117,000 tx/s, and later 106,000 and 93,000 against 92,000 and 81,000. But output stopped for a second at a time, and every frame that a door really lacks would wait too. Left out. |
| A bundle in one table of the pool, not two | 1.12 and 1.33 µs of the voter against 1.20 and 1.38, in `BenchmarkLanes`. Not worth its new invariant. |
| `tidelab solo` with spinning processes | The stand-ins refuse what the operator does, so the network never goes on without it. |

## Wrong guesses

- That the copies were asked for because links were read late. A trace of each request showed that the segments were already in the inbox.
- That liars could be put out sooner for reports out of turn. An honest lane can make those until its ledger tells it, which may take 2 s.

## Left

- A joiner still checks every frame that it refuses. It would otherwise have to fetch them.
- An operator that trails lists nothing, so with f others dead most calls wait for the order's deadline.
- A restarted operator's lane is of use only after its join, since its restart needs the ledger.
- Under five liars, blocks once took five honest lanes 2 s late. Those wanted 24,000 to 38,000 runs a second, and the lying leader's voter was full. The cause is not known.

# Every fault in one run, on real machines

## The run

21 machines on the world map at 150,000 tx/s for 166 s, with 30% of clients retrying. In turn: five liars; those five lose power a second
apart at 400,000 tx/s, the leader last; they return 40 s later, one with an empty disk and one with an old one; a pause; an even split
for 8 s; and all 21 lose power for 5 s. Power cuts dropped unsynced writes. `tidelab check` judged all 24 million positions, and
`test/witness` sent and judged its own traffic beside it.

It ran twice, with one seed and one schedule, before and after the fixes below and [the simulator's](simulator.md#the-count).

| | 557ae0d | 8c93aa7 |
|---|---|---|
| `tidelab check` | **Failed**: 39,706 breaches of promise 4 | **Failed**: 25,000 |
| Any other promise | Held | Held |
| The witness, with a bound of 15 s set before the first run | Passed (seed 3516031626) | Passed (2309420754) |
| Its longest wait, outage included | 10.5 s | 10.7 s |
| Five die at 400,000 tx/s | Nothing refused; p99 1,622 ms | 495,243 refused; waits up to 3.1 s |
| After the blackout: refusals end | about 22 s after the restart | 15 s |
| Refused in that phase | 2,655,920 | 1,759,602 |
| Inversions in that phase | 62 | 0 |

I did not find out why the second run shed load when five died and the first did not. It had one change of leader there, and the feed
fell over 2 s behind. Several lane fixes lie between the two, so I cannot rule out that one of them is the cause.

## The breach

`tidelab` allows 5 s from the moment that the processes are started again. Every breach that it showed was a transaction stamped in the last
0.2 s before the power went. They were ordered, but late.

| Step | Time |
|---|---|
| Start-up | 1.9 to 4.8 s, median 2.7 |
| Connecting, agreeing on clocks, and hearing from a quorum | 0.8 to 1 s |
| Relaying what only some lanes had synced, behind the clients' retries | The rest |

A separate, shorter run with timers started in 1.2 to 2.1 s. Three quarters of that was rebuilding the IDs that may still be repeated: the
archive keeps no IDs, so 1.5 million bodies are read and hashed. That is the price of [ten bytes a transaction](archive-layout.md).
[A later entry](restart-after-a-blackout.md) found a larger cause in the relays, fixed it, and built the second of the options seen here:

- Log the window's IDs with each checkpoint, which adds 32 B to each transaction's 230.
- Connect and set the clock while the ledger is rebuilt, which would save up to a second.
- Keep the door shut until the old backlog is out.

## The slow return

A split of the same length was over in 3 s, so the fault lay in what a restart forgets. The governor knew no capacity, took the first
trickle for it, and grew by about 8% a second while the lag stayed near its target. It now starts from the rate of the archive's newest
positions (588aa20). My first test of that passed without the fix: the model only showed the slow climb once I gave it a lag of 900 ms.
Starting from half the old rate did worse in the model, and was not run. The governor has since been changed to [steer by its queues](shedding-by-queues.md).

## Five more runs

The same schedule ran five more times after the [blackout's fixes](restart-after-a-blackout.md). The first had the file's seed, and the rest 234144.
The witness kept seed 854207443, and a bound of 5 s outside the two outages.

| Commit | What was new | `tidelab check` | Witness | Refused as five died, and after | Refused after the blackout |
|---|---|---|---|---|---|
| 553ea5d | The blackout's fixes, bars, the new governor | Passed | Not run | 465,052 | 81,917 |
| 6fff933 | [Second routes](lossy-links.md), and more | Passed | **Failed**: two short-lived transactions unanswered | 983,168 | 1,305,579 |
| f806047 | The door counts the lane's room; a quick refusal for expiry | **Failed**: 144,460 breaches of promise 4 | **Failed** | 2,892,723 | 1,638,848 |
| 656080a | Those two taken back; no second routes while late | **Operators crashed at start** | | | |
| 4a8b654 | The crash mended | Passed | Passed | 0 | 1,074,829 |

**Do not read the last row as a cure.** Its leader had been replaced earlier, so the five who died did not include it. In the fourth run, which had the same
second routes, clients were refused for 10 s. The machines' speed also drifted: the warm-up cost 25, 29, 31 and 30 us a transaction in the four runs that finished, of which
second routes are a part. With five dead, every survivor is in the quorum, and the slowest are at their limit. Shedding then sets off [the collapse](congestion-collapse.md#at-800000-txs).
Why the first run recovered from the blackout so much better is not known.

**The witness's two.** I took them for frames that the door had admitted and the lane had no room for, and built 83f6c91 before I looked. The reports showed
plenty of room, and that most operators must have had them only after they expired. That refusal waited behind the connection's other lookups, I infer, and so came too late to
count. My first cure skipped the lookup, and a review showed that it could answer `expired` for an ordered transaction. The lookup now goes first.
What 83f6c91 aimed at is real by reading, and still there: frames that wait for the replica as the room runs out are dropped unanswered, until their clients resend.

**The crash** was mine: a clock probe read the node's status before there was one. No test saw it, since tests' disks are read before the first probe.

## Four more runs

These came after [the advice](advice.md) and [the page cache](page-cache.md). The warm-up's processor time shows how busy the hosts were. The witness passed all four.

| Commit | Seed | Warm-up, us | `tidelab check` | Refused as five died, and after | Refused after the blackout | Most operators' worst lag once the door reopened |
|---|---|---|---|---|---|---|
| c1cb459 | 201687 | 19 | Passed | 0 | 212,882 | Under 1 s at the one that I read |
| e900497 | 453683 | 29 | Passed | 455,651 | 759,533 | 1.6 s |
| 4e7e728 | 244178 | 31 | **Failed**: 7,652 breaches of promise 4, the first five by under 0.2 s | 609,875 | 1,504,896 | 4.3 s |
| 0f27ef5 | 244178 | 31 | Passed | 483,811 | 1,153,742 | 1.3 s; 2.3 s at five |

**The failure.** Once the feed was current again, the door went from shut to wide open. Clients had saved up retries, and the only bound was the lane's room, over three seconds of usual load.
About 530,000 came out of the feed in one lump. Operators that had just started, and were still taking their memory, needed four seconds for it, and the slowest over five.
I had fixed start-up and relays for this very case, and not asked what the door did next.

| Option | |
|---|---|
| Widen the room with time | Not built. It would go on widening while the feed stood still, which is when it must not. |
| Start from the rate carried before the outage | Not built. A network that was idle recalls nothing, and would refuse its first load. |
| **A quarter of the room, plus what the feed has carried since, for 5 s** | Kept (e5738be). In the model a still feed took in 94% of the room before, and under half after. |

One pass proves little, since the run before the failure passed too. The lag in the last column is the better evidence.

**Its price.** A review found that the narrow room also starts the advice. In the model, after a 2 s outage at 27% of the capacity, clients held back for 3.5 s, where before they did not.
Keeping the narrow room out of `roomy` cures that in the model. I left it at first, since the advice might have been why the run passed. [It is now kept for surges only](reopening-the-door.md).

**Still unexplained.** In `five-die.json`, five seconds after five operators came back, an honest leader was replaced, at the cost of one second with a p99 of 1.4 s.

## The first release at other sizes

The method is that of [the performance page](figures-of-merged-traffic.md#more-operators). Today's code did not hold the last row, on busy hosts. I suspected the second routes, which were added in between. The comparison after the table points to the hosts.

| Operators | On one machine | Tick; frames, ms | tx/s | p50, ms | p99, ms | CPU, µs | Bytes from peers | Client signature checks |
|---|---|---|---|---|---|---|---|---|
| 5 | 1 | 20; 8 | 10,000 | 356 | 460 | 86 | 21 | |
| 5 | 1 | 20; 8 | 50,000 | 361 | 492 | 31 | 7 | 0.42 |
| 21 | 1 | 20; 8 | 10,000 | 426 | 447 | 132 | 119 | |
| 21 | 1 | 20; 8 | 50,000 | 438 | 494 | 41 | 37 | 0.31 |
| 49 | 3 | 40; 20 | 10,000 | 447 | 497 | 96 | 147 | |
| 49 | 3 | 40; 20 | 50,000 | 469 | 548 | 27 | 36 | 0.29 |
| 101 | 5 | 100; 40 | 10,000 | 595 | 716 | 70 | 173 | 0.27 |

Later I ran both alternately with 101 operators on one 32-core machine: `world.json` with about five times as many at each site, 1,000 tx/s, a tick of 250 ms and frames every 100 ms.
Both used nearly all the cores, and every promise held. Today's code did no worse. At that rate the cost is mostly per tick, so a change in the cost per transaction is not ruled out.

| | Refused of 15,075 | p50, ms | CPU, µs |
|---|---|---|---|
| 06ef611 | 1,066; 383; 113 | 1,642; 1,372; 1,163 | 266; 260; 258 |
| 63fc34e | 579; 0; 0 | 1,298; 1,135; 1,069 | 265; 258; 260 |

## What it cost

The work on real machines, all of it, took 1,593 core-hours. Starts that failed for want of capacity were 99 of them. About 50 went on one check of the burst, which was cut short once and then crawled, since it
fetched every body over the delayed and lossy links. Lift the delays when the load ends.

# Lots for chains

> **Replaced** by [Allowances](allowances.md).

## The problem

Chains were [paced](admitting-bundles.md), and [cut](cutting-chains.md) if that failed. The cut had an agreed number of its own, applied only while chains were a tenth of the load, and refused innocent chains and cancels.
On 21 machines the queues let chains go up to 2 s apart at different operators, and the order stalled on such lanes. In `tidelab solo`, 90,000 clients with windows collapsed to a tenth, and 17% of the doors' time went on TLS handshakes.

The root is that all behind a hole waits for its expiry and the horizon, about 2.7 s. So a chain must be served whole or not at all, every operator must choose alike, and a loser must cost no check.

## The design

A chain is one long frame. It has the chance that the level gives its accounts, and one lot, and the door decides from the header. No bundle waits at the desk.

| Question | Choice | Why |
|---|---|---|
| What the lot goes by | The last bundle whose salted hash falls under its gap in expiries over 16 s | The header shows that. So a door that began in mid-chain comes to agree, and chains take turns. The first bundle, as before, differs at every door after a day. |
| The level's ripple | A chain's chance is a mean over 1 s, within a fifth of the level | Each dip would be a hole. A mean forgets, so doors converge. |
| A loser's accounts | Its usual part stands still | The desk sees nothing of it, would take it for innocent, and let it back at once. |
| A client with a window | It stops at the refusal, and sends all again from the hole. Each try draws anew. | The queue is then in the client, and all operators get its bundles at one time. |
| A flood that finds a winning chain by trying | Over 16 times its usual rates, each bundle must also win a lot, at four times the chance | A model reviewer got 957 of 1,000 in at a chance of 3% before that. It still gets 8 times its share by leaving each chain at its first refusal, and 16 by spacing its expiries. |
| When a Stream holds back | Only in a deep overload, or if its first bundle is not listed | On 21 machines windows held back 20 to 60% from operators that were a third busy, since liars made the waits long. Any advice or `busy` from f+1 was the first test, and held back 60% while operators refused 1%. The price is a later start: in the simulator at five times the peak, a quarter of the first 3 s now expires, where none did. |

A client with no window used to pause after a death. It now holds nothing back, so those rows are harder than in the earlier entries.

## Trouble made work

| Cause | Now |
|---|---|
| A call that was 1 s late probed every operator, and 300 ms of silence ended the connection. Advice had each open call probe 2f+1 every heartbeat. | Only a busy client does either, and it is patient with an operator that sheds. |
| Handshakes had a third of the cores, and were made for clients that had given up. | A sixteenth while the door sheds, and none after 2.5 s in line. |
| A refused call was watched, chased, sent again up to five times, and proved by 2f+1. | It asks f+1 once, after its expiry. The desk keeps no watch for it. |
| Each first bundle that was a second late was sent again. In the simulator doors read twice the offer. | Not in an overload. |
| Heads and refusals went to a waiting crowd four times a second: 33% of an operator, with its desk's tick stalled for up to 2 s. | Once a second: 23%, in one run on a disturbed host. An outlet that is behind now also joins each stream's answers in one write. |
| Solo's stand-ins listed all that clients sent, so the operator fetched whatever it refused. | They list what it does while it sheds. |
| The governor did not count pages that had left memory, and read 55% of the simulator's feed. A stall of 100 ms at the doors began shedding that lasted 4 s on a core that was 40% busy. | It counts them. With processors to spare it waits 300 ms, and it tries more at once if no queue stands. |

That change to the stand-ins had a fault. In two overloads after a cold start, the checker found 560 and 7,565 breaches of promise 7, and about as many of promise 4: bundles that every lane listed got no position.
The stand-ins had missed a predecessor that the operator listed before it was tapped, and so listed its successors out of turn. That was found by reading. They now list it first, and two more such overloads broke no promise.

## What was tried

These are runs of the simulator with 50 real Streams, a peak of 7,800 calls a second, and 11 s of surge, of which the first 3 are left out. Each cell has two seeds, in percent of the peak.
Reading a refused bundle costs it so much that about 80 is the most at twice the peak with no window, and next to nothing at five times.

| Variant | Twice, no window | Twice, windows | Five times, windows |
|---|---|---|---|
| Pace until the connection's queue is full, and then draw lots (e9e63de) | 21, 17 | 95, 97 | 88, 87 |
| The same, with a queue under half as long | 38, 58 | | |
| Lots alone, with a chance within a factor of 1.5 of the level | 61, 60 | | |
| **Within 1.2** | 79, 61 | 98, 99 | 83, 83 |
| With no smoothing | 69, 61 | | |
| A governor that cuts less deep and brakes later | 66, 52 | | |
| The same, and it fears no hidden surge | 44, 53 | | |

With windows, at most about 1% of calls ended as never. A bonus for chains that were winning gave 50 against 65, in one run at twice the size.

My wrong guess was that clients with windows need pacing. They gain 5 points at most by it, and it checks every bundle of those who have none. A gentler governor lost more in the onset's backlog than it saved in holes.
An agreed way to withdraw a refused bundle would remove the wait itself, but promise 4 would then have an exception. It was not built.

## On real operators

**The targets are missed.** Operators had one core each: `tidelab run --cores 1 --tick 8ms --sessions 2`, with the traffic of `collapse-surge.json`. Rates are thousands of calls a second, without the surge's first 3 s.
Sessions ran without IFMA. No peak was searched for, and equal runs differ by a factor of two: touching new memory took up to a third of a core.

These are three alternating, unchecked runs on a machine that held about 80, with three networks side by side. "After" is 2ee1adf, whose window came sooner than today's. In most runs with no window the generator was 2 to 8 s late. The last at 500 left 160,000 calls with no outcome 4 s after its end.

| Clients | Offered | Before | After | Of 40, from 3 s later: before; after |
|---|---|---|---|---|
| Sessions | 200 | 42, 62, 65 | 44, 67, 72 | 40, 40, 40; the same |
| No window | 200 | Timed out, 17, 34 | 13, 34, 39 | Timed out, 21, 16; 12, 27, 40 |
| No window | 500 | Timed out, 3, 22 | 11, 22, 32 | Timed out, 12, 14; 13, 40, 34 |

These are runs of 6b3bc2f on a shared, busy machine. "Peak" is what the load was scaled to.

| Clients | Peak | Ordered at twice that | From 3 s later | Checker |
|---|---|---|---|---|
| Sessions | 90 | 47, 54 | All; 88% | Not run |
| Sessions, no window | 90 | 41 | 84% | Passed |
| The same, nine operators | 60 | 35 | All, at a p99 of 2.3 s | Passed |
| Crowd, no window | 40 | 22 | All, at 1.6 s | Passed |
| Singles, no window | 16 | 0.7 | 5% | **5,224 broke promise 4.** The generator was 2 s late, and other work shared the cores. |

An earlier run of the singles ordered 10, with the generator on time. It broke no promise, but 10,924 calls had no outcome 4 s after the load ended.
The sooner window ordered 58, 73, 55 and 59 beside those sessions, and one that ignored refusals 43 and 49. So the later window costs starved operators about a tenth, for the sake of those with cores to spare.

## What is left

- **The level swings.** A deep dip holes nearly every chain. What is then admitted waits at the gate for 2.7 s, where the governor sees no load, and comes out at once. Next I would count what the gate holds as backlog, and wake it gradually.
- **A loaded operator lags by about 1 s with no queue of its own,** and steers its capacity ever lower. A tenth to a half of what it lists is then relayed. The guess is that a late door makes holes by itself, and fetching keeps it late.
- **Singles cost nearly as much to refuse as to admit,** in reads, writes and proofs. Cores stayed full with next to nothing admitted. A stalled desk's wish also lapses, which counts as a wish to admit all.
- A flood that finds a winning chain is bounded only loosely. Its rate should fade by the door's clock, and not by expiries that it picks.

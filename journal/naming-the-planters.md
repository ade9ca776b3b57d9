# Naming the planters

## The problem

Under planted cycles the audit printed a row of dissent for each operator, and the alert said "run tidewater audit". Neither told anyone what to do.
In a run with 13 liars in turn, dissent was 14.8% to 15.9% for them and 14.3% to 14.8% for the others. No account was named at all.

The hard part is that a client decides when each operator gets its transaction. It can give an honest lane nearly any stamps that a liar would sign.
A study of ours had already found that 450 late-sent transactions a second make suspicion pick five honest lanes.

## First, stronger adversaries

`workloads/tilt.json` has these. Older files play as before.

- **A shadow** stands beside every operator, sees the victim's transaction arrive, and hands over the thief's a lead later. So the thief has the victim's routes and stalls.
  Shadows derive the lead and the thief's bytes from the victim's reference, and need not talk. Sending on the victim's own connection would have been simpler, but a stall then closes the lead up.
- **Searched chains** lead from the thief back to the victim by edges stronger than the victim's. A chain must start before its victim exists, so the liars repeat it 10 or 30 times a second.
  On paper it overturns 58 to 70 ms with five liars and 4 to 5 ms with one. Each link goes with eight broadcasts, or operators would push its body and relays would undo it.
- **Cartels in one region,** and a victim in Mumbai, 29 ms from the nearest operator.

      tidelab run workloads/tilt.json --leader 14 --time-scale 0.4 --audit --out runs/tilt

Percent of races won on 21 processes of one shared machine, at 2,000 tx/s. Each cell is the second edition of the rule, then the third (1860ea0): one run each, minutes apart, of 8 s a case.
A cell has 110 to 380 races, and 30 to 100 for the far victim.

| Liars | 0-2 ms | 2-5 | 5-10 | 10-20 | 20-35 | 35+ |
|---|---|---|---|---|---|---|
| One | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Five, 30 chains a second | 86, 93 | 89, 92 | 68, 83 | 35, 48 | 6, 13 | 0, 0 |
| Five, 10 chains and rotations | 81, 95 | 78, 90 | 60, 76 | 39, 63 | 30, 23 | 0, 1 |
| Five in North America | 37, 31 | 16, 23 | 13, 14 | 3, 1 | 0, 0 | 0, 0 |
| Five in Europe, with an honest leader | 97, 97 | 97, 98 | 94, 95 | 76, 89 | 33, 49 | 1, 1 |
| Five, against the far victim | 68, 76 | 63, 69 | 52, 57 | 21, 28 | 5, 10 | 0, 0 |

**A busy machine flatters the rule,** because it spoils the liars' timing. With the machine busier, the second edition lost only 79, 67, 47 and 14 from 2 to 35 ms in Europe.
I took the gap between that run and the third edition's for a regression, until I ran the old rule again. The noise between runs is as large as the gap that is left, though that gap leans one way.
At 20 to 35 ms in Europe both editions do worse than median stamps, which lose 15%.

I tried ten mixes for one liar on the second edition and five on the third. None won 1% from 2 ms. An earlier run, with three planters on a starved machine, won 7% at 2 to 5 ms and 5% at 5 to 10, and I could not repeat it.
Simulated liars do better, in part because they plant knowing the victim in advance.

## Blaming an operator

| Evidence | Can clients make it? | Use |
|---|---|---|
| Dissent, or dissent in a minority | Yes. Framed lanes reached 6% to 9% in a minority, and real liars under 3% | None |
| Overturned pairs go its way | Yes. Framers gave five lanes 31 to 38 each, and one planter gave its four neighbours 64 | `CANNOT TELL` |
| It omits transactions | Yes: an operator does not relay what is ordered before it has the body | None |
| Its frontier trails its acks | Probably: a busy door holds a frontier back by up to 100 ms, and liars use 150 | Not built |
| It lists later than any relay | Only by flooding it | `AT FAULT` |

A client cannot hold a transaction back, because operators relay. That is the one thing that the verdict rests on. Three things excuse a late report, each with a test:
the lane had over 5,000 transactions a second to relay, it listed nothing for 200 ms, or under a tenth of its relays were late, as lost packets make them.
Acks only choose the words. Liars who lead acknowledge nothing, and so look like an operator that is cut off; the verdict then says both.

The line was at 700 ms until a framed lane reached 688 on a busy machine. It is now 800 ms and a tick.
The excuse for floods is needed: on nine operators, clients that sent up to 30,000 tx/s to only five made another list 386 transactions over the line.

## Naming an account

| Try | What happened |
|---|---|
| Members of the cycles that the rule breaks | Not built. They include the victim, and it ties the audit to the rule |
| **Staggered** sends: over f disjoint pairs of lanes are further apart than their distance, which acks give | Found both planters. It missed rotations 4 ms apart, which forced out 24,931 transactions, since acks resolve only a tick |
| Cycles with a lead of 1 ms on each edge, in a sample | Found none of those either: frames that are read together are 0.1 µs apart. It also saw few of the large ones, until reports that came too late to count were left out |
| Sure if most of its sends are staggered and on cycles (af54195) | **Named the victim.** With 1% loss and five liars, 75% of its transactions were staggered |
| Sure only if **its own transactions alone** make cycles (8ff46ee) | Both planters, and nobody else in any run |

Transactions on one connection reach every honest operator in one order, so no f lanes and no loss can make a cycle of them. The rest is `maybe`.

## Results on running processes

| Run | `YES` | `AT FAULT` | `CANNOT TELL` |
|---|---|---|---|
| `tilt.json`, four runs | The two planters | The 12 liars, and no other | None |
| The same with 1% loss | The two planters | The 12 liars | One honest lane |
| One liar | The two planters | It alone | 3 to 5 honest lanes |
| `framing.json`, three runs with the valve open | The planter | None | The five framed lanes and the planter's four neighbours |
| The same with 1% loss, two runs | The planter | None | None |
| The flood, two runs | The planter | None | 2 or 3 honest lanes |
| `mishaps.json` | None | None | None |

The alert used to read a gauge for a minute. In a real Prometheus under `framing.json`, the new counter fired it while that gauge read 0.

## Cost

Each frame costs one comparison for each two lanes. Each second that has a shared batch compares a sample of at most 1,536 frames, which took about 65 ms.
That was 31% of an audit's processor time under attack at 5,000 tx/s without signatures, and 7% with few cycles. Memory is 1,024 headers a lane, and tallies of 2,048 accounts.

## What gets away

- A liar that delays by under 800 ms, or only omits, is at most `CANNOT TELL`. That costs it little, so the verdict catches only careless liars.
- So is one that delays over 5,000 transactions a second, as those of `cartel.json` do at full rate. The limit could rise once it is known what an operator relays under that load.
- A planter that spreads its cycles over accounts is at most `maybe`, and with fresh keys is only counted.
- None of this ran above 31,000 tx/s. At 65,000 frames a second, the stretch of neighbours in the sample spans only 12 ms.

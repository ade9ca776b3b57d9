# The order's valve

**Problem.** With five lanes silent and lossy links, or with planted cycles, most transactions are on a cycle. The
study's rule then took 20 to 250 us a transaction, where 150,000 tx/s allows 6.7. The relief must be the same at every
operator, so it cannot look at a clock or at the index.

**When it opens.** It counts costly steps of the rule against the advance of the watermark, in a leaky bucket, and the
floor grows exponentially with the debt. So the floor finds its own level, and there is one number of state.
A first version charged for every step of a path that had to wait. Reading it again showed that blocks which leave the
watermark in place would then run the floor up to its limit, so the first 64 steps are free
(`TestStalledWatermarkDoesNotOpenTheValve`).

**What it ignores.** Three valves were built, on the same bucket. Commit `c28cc95` has them all (`-valve 0|1|2`).
Each ran once on 5 s of simulated lanes at 150,000 single transactions a second, with about 125 races a lead, on one core of a
machine with a load average of 25 to 28. "Tilt" is the longest lead, of 1, 2, 5, 10, 20, 30, 50 and 100 ms, at which liars won a race.

| Case | Floor on lead per dissenter: us, tilt | Floor on lead: us, tilt | Key order at once: us, tilt |
|---|---|---|---|
| One liar, planted cycles | 4.9, **5 ms** | 3.7, 20 ms | 3.3, 20 ms |
| One liar, planted cycles, 1% loss | 7.4, **5 ms** | 5.8, 30 ms | 4.2, 50 ms |
| One liar, planted cycles, 450 ms spread | 28.1, 20 ms (1%) | 19.9, 30 ms | 3.7, 20 ms (13%) |
| Five liars, planted cycles | 6.5, 30 ms | 4.9, 30 ms | 4.1, 50 ms |
| Five scrambling, 1% loss | 23.5, **5 ms** | 16.8, 5 ms | 5.9, 100 ms |
| Five scrambling, five honest lanes withheld | 9.4, 20 ms (12%) | 6.4, 20 ms (87%) | 4.2, 50 ms |
| Skew, five silent | 23.2 | 17.1 | 6.4 |

**Choice: the floor on lead per dissenter.** It settles at about the strength of the cycles that are being broken, so it
gives liars little that those cycles had not given them. The flat floor must rise to the five-liar level whoever trips
it, and then one liar has the tilt of five. Key order is the only one that always fits 6.7 us, and it gives liars all that median
stamps do. Fairness was put first: where the chosen valve is too slow, admission control refuses load instead.

The 28 us in the third row was a search for infinite edges, repeated on each step back. Folding it into the one
search that each transaction has brought that to 10 us.

To save searches, the first walk tries only f, f/2, ... 1 dissenters. So at n = 21, three or four liars gain as much from an
open valve as five.

[Later](tilt.md), dissenters got weights, and a long path came to be charged step by step. From edition 8 [the budget grows with the rate](a-valve-that-earns.md).

**Its limit.** The valve bounds steps, not the cost of a step. With independent skew for every transaction and lane, one
search costs about 500 tiles with no cycle in sight, and the valve must stay shut there to keep batches small. [The sieve](order-sieve.md) makes those searches cheap.

## Bystanders under an open valve

After the burst of `collapse-liars.json`, 17% of bundled calls were ahead of one that led them at every honest operator, by up to 24 ms. Format 1 had none, so the burst and bundles were suspected. Both guesses were wrong.
One run of each format (`--cores 1 --tick 8ms --sessions 2 --liars-lead`) printed every block's floor and the stamps of inverted pairs.

| Seconds | Format | The liar's lane | Highest floor in each second | Calls inverted |
|---|---|---|---|---|
| 10 to 22 | Bundles | Put out | 15 to 31 ms | 0 |
| 24 to 31 | Bundles | Back | 10 to 26 ms | 13%, by up to 20 ms |
| 10 to 31 | 1 | Put out to the end | Up to 41 ms | 0 |

The hostile client's chained cycles hold the valve open from 10 s on, in either format. With five operators one dissenter weighs one, so every edge under the floor that the liar disputes or omits is ignored, and keys decide. The liar moves a key between two honest stamps.
Over 98% of the printed pairs had a lead under the floor. In nearly all, the liar dissented or had listed the leader's chain out of turn. So the measure is right, and this is the tilt that the rule allows, met by bystanders.

Why the lane stayed out longer in format 1 is not traced. Both offences begin at 15 s.

It is not cured. A lower floor is more work, which the valve exists to bound. A longer time out would only move the inversions past this workload's end, and a liar that keeps its turn is not put out for it.
Next to try is a floor only for units near the cycles that ran up the debt. That changes the rule, and needs the search for tilt again.

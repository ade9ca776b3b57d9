# Signature checks: everyone checks everything, or f+1 share

**Problem.** A signature costs 14 to 16 µs in a large batch. At 400,000 tx/s that is six of an operator's eight cores, before any other work.

**Choice.** Each reference is checked by f+1 operators and as many spares as pay, and f+1 matching words settle it for the rest.
The first version always had one spare. The sections before [Cheaper for the burst](#cheaper-for-the-burst) measure that one.

All figures are from a shared 32-core AMD EPYC virtual machine with a load average between 20 and 40. `BenchmarkNetwork` runs 21 real
checkers on real signatures in simulated time, on the eight-site map, at 60,000 tx/s, and seals a block 350 ms after its transactions were sent.
Both options stay in it. Counts are exact; times are wall time on one core, and two runs are given because they differ by up to a third.
Between the runs the batch sizes were retuned (below). Faults are measured from one second after they start.

| Case | Shared: checks a tx | Shared: µs, first run | second run | All check: µs, first run | second run |
|---|---|---|---|---|---|
| Healthy | 0.335 | 7.5 | 6.2 | 21.9 | 15.8 |
| One region, sealed after 25 ms | 0.334 | 7.6 | 7.4 | | |
| Five dead | 0.438 | 12.4 | 9.8 | | |
| Five vouch 400 ms late | 0.438 | 10.4 | 9.1 | | |
| Five invert every word | 0.438 | 11.6 | 10.6 | | |
| Five list a tenth of what they get | 0.438 | 12.3 | | | |
| Five vouch to only half of the others | 0.411 | 12.0 | 9.1 | | |
| Five falsely claim to distrust honest peers | 0.423 | 13.0 | | | |
| 1% bad, scattered | 0.335 | 15.2 | 11.2 | 37.3 | 27.4 |
| 20% bad, scattered | 0.334 | 17.6 | 15.2 | 49.8 | 40.7 |
| 20% bad, from peers and so batched apart | 0.334 | 9.8 | 12.0 | | 21.0 |
| The same, with five inverting | 0.438 | 11.5 | 11.0 | | |

Checking everything costs the same whoever is dead or lying. In no row was a check left until sealing. Vouches cost 1.2 bytes a
transaction when healthy and 3.7 under the flood; five liars who fill every bitmap raise that to 20.

On real processes (nine operators in one region, 15,000 tx/s, two killed at once), one operator's share went from 0.44 to 0.56 within the 1.5 s
between two samples, and 201 checks in all were left until sealing by the change.

## Six checkers or seven

The same simulation at 2,000 tx/s, with the constant `spare` at 0 and at 1. Each cell is checks a transaction, then the part of them made
while a block waited.

| Case | f+1 | f+2 |
|---|---|---|
| Healthy | 0.286, 0 | 0.332, 0 |
| Always one operator stalled, for 250 ms each | 0.339, 0.020 | 0.357, 0 |
| One region, stalls of 30 ms | 0.373, 0.064 | 0.348, 0 |
| Five dead | 0.376, 0 | 0.439, 0 |
| Five dead, and stalls | 0.428, 0.051 | 0.439, 0 |

Six saves 0.7 µs on a network with no hiccups. With hiccups the saving mostly goes, and the checks land on the path to a receipt. Seven stayed, until the number was made to adapt.

## Covering for others' distrust

If each operator acts only on its own view, liars can serve the stand-ins and starve the rest. So a vouch names whom its sender distrusts, and
everyone covers for every such view.

| Case | Own view only: mean, worst operator, left over | Every view |
|---|---|---|
| Five starve half of the others | 0.441, 0.581, 0.055 | 0.411, 0.475, 0 |
| Five claim false distrust | 0.332, 0.359, 0 | 0.425, 0.450, 0 |

It hands liars a new lever, but a weaker one than being dead (0.439).

## How late words may be

| Sealed after | 350 ms | 300 ms | 250 ms | 200 ms | one region, 25 ms | one region, 12 ms |
|---|---|---|---|---|---|---|
| Checks a transaction | 0.33 | 0.33 | 0.43 | 0.50 | 0.33 | 0.92 |

A shorter path to agreement will cost signature CPU. If sealing comes before the words do, sharing buys nothing.

## Wrong guess: the cost of a small batch

I took a batch's fixed cost to be four single checks, and cut work into batches as small as 96 to finish sooner. Measured (median of 15 interleaved
rounds, four in five signatures from 1,600 busy keys):

| Batch | 1 | 4 | 8 | 16 | 32 | 96 | 128 | 256 | 768 | 2,048 |
|---|---|---|---|---|---|---|---|---|---|---|
| µs a signature | 39.7 | 26.5 | 22.6 | 20.7 | 19.9 | 18.4 | 17.1 | 15.9 | 14.6 | 13.7 |

The fixed cost is under one check, and the curve falls again past 96. A share is now split no finer than 192, and under a flood the batch size comes from this
table and the recent rate of bad signatures (b176810).

## Cheaper for the burst

On 21 real eight-core machines at 220,000 tx/s, profiles put checks at 6.7 µs a transaction and the tally of vouches at 1.1, out of 17.5.
The burst allows about 13. The figures below are from the shared machine at a load average of 50 to 150, not from those machines.

**Tally.** Every lane's vouch visited every transaction. A run now keeps its classes and words in two arrays (5bc1870, 6e189c4).
`BenchmarkTally`, in ns a transaction, median of five alternating runs whose extremes differ by up to 2.5 times:

| Transactions in a frame | 1 | 20 | 100 |
|---|---|---|---|
| Words in each transaction | 1,250 | 1,080 | 990 |
| Words in the run | 2,180 | 430 | 360 |

Single transactions lose, by two allocations and two more cache misses each. Frames in the profiled run averaged about 25.
Classing whole frames would make the tally constant. I did not build it: a client that framed differently for each operator would make all check everything.

**Batches.** Keys that sign once no longer get tables, and a share is one batch when blocks leave time (it was about 250). Microseconds a signature,
median of 40 interleaved rounds in one process:

| Batch | 32 | 128 | 256 | 768 | 1,536 |
|---|---|---|---|---|---|
| Tables for every key | 20.0 | 17.3 | 16.3 | 14.5 | 13.7 |
| Tables from a key's second use | 19.6 | 16.3 | 15.0 | 13.3 | 12.8 |

What is left is the library's: decoding R and one multi-scalar product. Adding up the terms of one key would shorten the product, but means writing the batch
equation ourselves. narya-ed25519, which uses AVX-512, could not be obtained and is untried.

**Spares.** Checks a transaction, then the part of them made while a block waited, at 2,000 tx/s and from 4 s after the fault:

| Case | Always one spare | 0 to f, by measured shortfall |
|---|---|---|
| Healthy | 0.335, 0 | 0.287, 0 |
| Five dead, or lying | 0.438, 0 | 0.376, 0 |
| Five starve half of the others | 0.410, 0 | 0.376, 0 |
| Five claim false distrust | 0.422, 0 | 0.422, 0 |
| Always one stalled, for 250 ms each | 0.359, 0 | 0.353, 0.001 |
| Each lane refuses its own 10% | 0.429, 0.117 | 0.377, 0.036 |
| Each lane refuses its own 30% | 0.498, 0.180 | 0.426, 0.060 |
| Every vouch 160 ms late | 0.503, 0.041 | 0.487, 0.048 |

In the last row the busiest operator does worse: 0.85 against 0.71.

**Wrong guess.** Overloaded, the real machines' share rose from 0.33 to 0.45. I took that for waste, judged peers against an ordinary peer so that general
lateness distrusts nobody, and allowed one spare at most (9373187). With each lane refusing its own 15 to 45%, that cost 0.78 checks against 0.51: the distrust
had been supplying checkers that were needed. So spares now go up to f (0e35e79). The simulation has no CPU limit, so it cannot show whether spares deepen a backlog.

## Not built

A spare that checks only what is unsettled late: across the world its words would come after the block. Handing a share to operators with idle CPU: a late
operator is already covered for, and skips what has been settled by the time that it gets there. Both are reasoning; I measured neither.

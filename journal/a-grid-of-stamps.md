# Reports go to a grid, and the order takes about a quarter less in its benchmark

**Problem.** In the retail burst the order was 48% busy at the median operator, and four fifths of that was reading: 0.8 µs a bundle for its 21 reports, and 0.6 for admitting it.
Each report loaded a note of 32 bytes, an entry of 64 and its predecessor's. The aim was half, with the same output.

**Result. The aim is missed.** With merged sessions the benchmark takes 0.70 to 0.76 of its time. On 21 machines the gain was about 12%, and the stage was still 41% busy.

## The design

A report now stores one code in a grid by slot, and sets one bit. Counts of listers are binary digits across 64 slots, and are added when the block ends.
An entry is made only when its transactions ripen, from consecutive slots whose stamps follow one another. So the open run, chains and the reports of whole entries are gone.

It leans on two facts. Nothing reads a count before `catchUp`. And a predecessor leaves the order only by being decided, so the bit in its old slot may be anyone's.

## Method

The machine was a shared Zen 5, on which one build varied by 1.6 times from minute to minute. So copies of both builds ran in one process, and took each block of `BenchmarkRetail`'s traffic in turn.
Every block's result had to be equal, with its checkpoint's hash. These are ratios of the threads' processor time, against b0532a1c, in two or three runs.

| Case | Before, µs a bundle | Now, as a share |
|---|---|---|
| Sessions, healthy | 2.1, 2.1, 2.2 | 0.76, 0.74, 0.70 |
| Sessions, five dead | 2.0, 2.1, 2.1 | 0.71, 0.71, 0.72 |
| The makers' sessions | 2.0, 2.2, 2.4 | 0.69, 0.69, 0.77 |
| Each client apart, healthy | 3.1, 3.6, 3.9 | 0.91, 0.91, 0.88 |
| Format 1, each client apart, a transaction | 0.9, 2.3 | **1.16**, 0.99 |
| Sessions, five scattering | 2.8, 3.6 | **1.06, 1.05** |

[Slow lanes](searches-beside-slow-lanes.md) have their own table. Format 1 now pays for each transaction in each lane, and a report of what is ripe is written twice.
So with whole frames of 1, 4, 16 and 100 format 1 transactions, a model tester measured 0.88, 1.05, 1.19 and **1.27** of 0.7.0's time. That was the best of five runs, with both builds sharing one core.

| Step, with healthy sessions | Gain by itself |
|---|---|
| The grid, with a count for each slot, and notes of 16 bytes | 8% |
| Counts for a band at once (both in f76647df) | 11% |
| New units are loaded in steps, the pending index has groups with tags, and a span with no bucket costs no map lookup (c602e223) | 6% |
| The loop over reports in assembly (0d3731b9) | 5 to 7% |
| Entries are joined a tile at a time (e782ed82) | 3% |
| A row of format 1 frames in one call (e2edf8dc) | 10% in format 1 |

## On 21 machines

These are the stage's processor seconds in each profile, over the bundles listed. Each is one run, and the last may have had other hosts.

| Build | µs a bundle | Busy at the median |
|---|---|---|
| Before | 1.58 | 50% |
| f76647df | 1.48 | 47% |
| e2edf8dc | 1.39 | 41% |

The last profile showed the tables' cells missing the cache after their prefetches, for a tenth of the stage. They are loaded again now, as [was found before](the-order-on-real-machines.md#loads-prefetches-and-priority). That has not been timed there.

## What failed, and wrong guesses

- I took reports to be all cache misses, and expected the grid alone to halve the stage. A busy core here runs about seven instructions in a nanosecond, and the first loop had 155 for a report.
- Prefetching the next batch's notes in bursts of 32, between reports, was 3% slower. First-level prefetches everywhere changed nothing.
- Far stamps were first kept in a map. A backlog of a million after an outage then took five to seven times as long. With rows it takes about two thirds of what it did before the grid.
- One far stamp anywhere made every tile compare its stamps one by one. A model tester found that a single lonely bundle then cost all frames of 16 bundles 45% more.
  Absent lanes can keep such a bundle pending for 120 s. Only tiles that have a far stamp pay now, since codes are exact for twice the near range.
- Savepoints were spaced by the number of slots, which had doubled. A test of the replica caught it.

## What stands in the way

On 21 machines the stage is admission (37%), reports (28%), the walk (8%), late reports and counts (9%), moving names to the ordered table (7%) and the index (6%).
A bundle takes about 30 cache lines that another core wrote or that have left the cache, at over 20 ns each. Five of those are its 21 reports, and six are its run and header.
So the next steps lie outside the order: reports of 8 bytes, and names that are hashed where the header is still in the cache.

The seal and the archive were hardly changed. Their largest parts are the tree's hashes, the table of IDs, and the checksum of each body, which waits for memory.

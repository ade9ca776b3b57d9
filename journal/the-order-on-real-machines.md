# The order on real machines

**Problem.** At 1,000,000 calls a second, with each client on its own detours, the order was 93% busy in `tidelab solo` on 16 Zen 3 cores. On 21 machines at 400,000 the serial stages took 1.55 times their processor time by the clock.

**Result.** On 21 Zen 4 machines the seal takes a quarter less, and the order about a tenth. On Zen 3 the gain in `solo` is within the noise. **The aim of 1.5 µs a unit is missed.** With detours a quiet Zen 3 takes 2.4 to 2.6 in `BenchmarkCrowd`, 2.7 to 2.9 with five dead, and about 3.3 in a real operator. The larger changes below were tried or costed, and none pays.

## Method

Two runs on one virtual machine differ by up to a factor of two, as its neighbours come and go. So variants took turns from block to block, in one process. In `BenchmarkCrowd` each block's least time counted. On 21 machines, and in `solo`, each operator drew a variant for each block and logged the thread's processor time. Commit 3308f123 has those switches, and the next removes them.

## Loads, prefetches and priority

These are µs of processor, with the median operator's for 21 machines, and three runs for `solo`. The operator refused calls in all three, and fell far behind in the first.

| The order, for each unit | 21 Zen 4, 400,000 | `solo`, Zen 3, 1,000,000 | Verdict |
|---|---|---|---|
| As it was | 2.36 | 2.7, 3.2, 3.1 | |
| Loads for new units' headers and tables | 2.15 | 2.7, 3.5, 3.3 | Kept, with tighter loops than were timed |
| Loads for notes and entries | 2.30 | 3.0, 3.4, 3.2 | |
| Both a prefetch and a load for those | 2.36 | 2.4, 3.4, 2.8 | |
| Batches of 64 reports, and not 256 | 2.60 | 2.4, 3.3, 3.1 | |

| The seal, for each call | 21 Zen 4 | `solo` | Verdict |
|---|---|---|---|
| As it was | 0.33 | 0.28, 0.35, 0.26 | |
| Its table's cells found first, and then loaded in a tight loop | 0.25 | 0.24, 0.25, 0.29 | Kept |
| The whole table read in sequence first | 0.29 | 0.28, 0.25, 0.26 | |
| A prefetch 16 calls ahead | 0.33 | 0.24, 0.26, 0.23 | |

**The benchmark says the opposite.** There, loads in place of prefetches cost 11 to 37% more. A real operator meets what other cores have written, and its profile has a third of the order's time at the first use of lines that were prefetched. Where loads gain nothing, a line costs about 22 ns however it is asked for.

**Nice -10 for the voter, the order and the seal** took 12% off the order's time by the clock on 21 machines, 15% off the seal's and 4% off the voter's. In `solo` the order's clock time was only 5% over its processor time, and did not change. It was not kept. It needs a privilege, and takes from the doors, which every call waits for, to give to stages that [no longer are in the way](ordering-before-the-certificate.md).

**The doors woke the voter for each batch** while its lane waited for them. In `solo` at 1,000,000 it made 7,000 passes a second, against 1,200 to 1,800 at 400,000 on 21 machines. Now they wake it once they have all passed the tick. How many passes that saves was not measured.

## The search

With detours a search compares 26 tiles: 13 leaves, and 13 above them. That is 27% of the stage.

| Change | Tiles | Time | Verdict |
|---|---|---|---|
| A blocker with none of its own is output with no step on the path (198d55fe) | | 2 to 4% less | Kept |
| Minima are taken again in one search of three | 3% more | 0 to 5% less, most with five dead | Kept |
| A sheet of bitmaps for each group of 256 (10cd20d9) | 9, and 7 sheets | The same, or 10% more. Hostile cases took up to 80% more | Removed |
| A level at a time, with no branch, and only the lanes that list the target (9f92c4ae) | The same | Within 2% | Removed |
| Leaves split by the mean of the known lanes | The same | | Not committed |
| Reading the entries or the pending table in sequence before each block | | The same | Not committed |

A tile takes 12.5 ns, which is the rate at which the second-level cache gives its 21 lines. A sheet has as many lines, and takes 30 ns.

## Why it is still one goroutine

With detours the stage divides into reports (20%), admission and its tables (20%), building the index and its keys (14%), searches (27%), the rest of the walk (11%) and copies for checkpoints.

| Split | Why not |
|---|---|
| Search ahead on other goroutines | Most searches are for a blocker of the root, in an order that only the walk finds. Before the walk, an entry has thousands of blockers that will be gone by its turn |
| Look up the next block's names during this one's walk | It moves 16 to 23%, and every rule of admission would be written for two owners |
| Read the next block's reports during the walk | An entry that is split needs the stamps that the walk is changing, and merged sessions split some in every block |
| Two orders that walk alternate blocks | Both read everything, which leaves 80% on each |

The second is the next step, if the order is again what fills first.

## Hostile cases

**The aim that none be slower than in release 0.6.0 is still missed.** These are [the eight that were slower](several-edges-at-once.md), in µs a unit, in three runs with both builds at once on a busy Zen 4.

| Case | f6eab41c | Now |
|---|---|---|
| most1000-dead5 | 5.0, 4.1, 4.3 | 3.7, 3.0, 3.9 |
| most3000-lost0.5 | 27, 35, 26 | 24, 32, 24 |
| most3000-lost0.01 | 11, 14, 19 | 14, 15, 16 |
| skew | 7.2, 9.3, 8.8 | 8.1, 9.5, 10.0 |
| skew-scramble5 | 9.6, 9.0, 10.8 | 8.7, 11.2, 11.2 |
| skew-silent5 | 10.5, 13.9, 13.7 | 13.7, 14.8, 17.0 |
| silent5-loss1 | 5.8, 5.6, 6.7 | 7.1, 5.9, 7.6 |
| scramble5-loss1 | 8.1, 9.0, 9.2 | 8.8, 10.4, 10.8 |

Six have medians 5 to 22% higher. The two with loss make twice as many searches, which is probably the steps that edition 8's valve allows. The others use the sieve, which finds every leaf's keys each time that it starts, for about 6% of their time. [A later change](indexing-what-is-ripe.md#hostile-cases) mended four, and found another cause for the two.

## Links

A peer's entry costs about 140 ns on real machines: 34 to hash it, 36 for three cache misses, 23 to write it for the log, and 17 to read it. A small table of recent runs would save about 10, and hashing two halves side by side 17, with a new format. Neither was built: together they are about 1% of an operator.

# Indexing only what is ripe

**Problem.** In a real operator the order took 4.5 µs a unit with five faulty, where 1,000,000 tx/s leaves it 3.8. Six hostile cases of its benchmark were slower than in release 0.6.0.

**Result.** The order takes up to 6% less, with the same output, and four of those six cases are no longer slower. **1,000,000 with five faulty is still missed.**

## The change

With five faulty the watermark follows the slowest honest lane, so 85,000 to 92,000 units are pending, against 35,000. All that f+1 lanes listed were in the index, most with half of their stamps still to come.

An entry can block nothing that is ready until f+1 of its stamps are at or below the watermark. It now stays in the nursery until then (36e8e407). So the index holds about 55,000 and not 90,000, its leaves are grouped by more known stamps, and a sieve has fewer keys to find.

A tile of the nursery is looked at only when a code that was written to it has been reached, and only if f+1 lanes list one of its entries. Otherwise liars could have each of their lonely reports wake a tile.

## Method

The traffic is `BenchmarkCrowd`'s at 1,000,000 tx/s with detours of 10 ms, and with liars as `solo` plays them: a window of 200 ms, and bundles out of turn. The machine was a Zen 4 with AVX-512 turned off, whose host took about a third.
So two builds took turns on one core from block to block, and compared their threads' processor time. A hash of all output, skips and checkpoints was the same in every pair.

| Case | Tiles a unit, before and after | Less time, in each pair |
|---|---|---|
| Healthy | 27.0, 25.2 | 6%, 6% |
| Five dead | 38.3, 36.6 | 5%, 4%, 6% |
| Five scattering | | 3%, 3% |
| Five reversing | 33.0, 31.6 | 2%, 0% |

The tests caught each of five faults that were planted in the new code.

## Hostile cases

These are µs a unit in three runs, sorted, with both builds at once on one core of the same machine. The last three are by the clock, and so doubled.

| Case | f6eab41c | Now |
|---|---|---|
| skew | 19, 20, 21 | 17, 19, 19 |
| skew-scramble5 | 23, 28, 29 | 22, 26, 28 |
| skew-silent5 | 29, 30, 36 | 28, 29, 33 |
| **silent5-loss1** | 10, 12, 14 | **11, 13, 15** |
| **scramble5-loss1** | 16, 18, 19 | **22, 22, 23** |
| most3000-lost0.01 | 92, 101, 122 | 86, 97, 114 |
| most3000-lost0.5 | 128, 190, 207 | 117, 169, 184 |
| most1000-dead5 | 18, 22, 29 | 18, 22, 28 |

**Two are still slower,** by 6% and 19% at the median, and by 1% and 11% in one quiet run. [The earlier guess](the-order-on-real-machines.md#hostile-cases), that edition 8's valve is the cause, was wrong: with the old budget they force the same outputs as 0.6.0, and are still slower.
They search twice as often because a shortlist ends at 48 blockers. At 256 the searches equal 0.6.0's and the time is within 6% of what it was, either way, since each blocker that is judged needs its row decoded.

## What failed

None of these is in the history.

| Tried | Finding |
|---|---|
| The order on a thread of its own, by turns in `solo` with five dead | 3.83 µs against 3.75 in the busy blocks |
| Comparing only the lanes that list the target, through a table of offsets | No gain, even with five dead. So a search waits for its ten dependent calls, and not for the lines |
| Loading 2,048 roots ahead and not 512, and clearing a slot's last visit | Within 2% |
| Ripening 60 ms at a time | 3% fewer tiles, and a larger index. Not timed |
| Marking lonely reports so that they lower no wake | 1 to 3% slower than a mask for each tile |
| Resting from shortlists only after several long ones; a sieve from 35 tiles a search | No gain; 3 to 6% slower |

## What stands in the way

With five faulty the stage is reports (22 to 28%), admission and its tables (17%), searches (24%), the rest of the walk (16 to 27%), and the index and its keys (12 to 15%). The stage would have to lose a fifth.

[Looking up names beside the walk](the-order-on-real-machines.md#why-it-is-still-one-goroutine) was not built. With five faulty all of admission is 17%, which would leave 3.7 µs and no slack. Most of it reads tables that the walk's output changes.
The part that needs no state, loading and hashing the headers, is about 0.3 µs in the profiles of 21 machines.

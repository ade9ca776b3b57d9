# Indexing only what is ripe

**Problem.** In a real operator the order took 4.5 µs a unit with five faulty, where 1,000,000 tx/s leaves it 3.8. Six hostile cases of its benchmark were slower than in release 0.6.0.

**Result.** On a Zen 4 the order takes up to 6% less, with the same output, and four of those six cases are no longer slower. **On a Zen 3 and in `solo` [no gain shows](#one-machine), and 1,000,000 with five faulty is still missed.**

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

## One machine

The machine was a 32-core Zen 3 without AVX-512, and the build dfc7d707. That has the release's order, but lacks the last changes to the replica, up to 108e5d12. Each run is `tidelab solo --scripted --drain 5s`, with the checker and the audit, on 16 cores and 16 GiB or on 8 and 4.
The workload is `million.json` with its phases cut to 2 s at 150,000, 2 s at up to 400,000, the time below, and 2 s at 150,000. Operators 2, 4, 8, 11 and 15 are faulty from the second second, and liars use a window of 200 ms.
A stage's µs are its busy time by the clock over the frames offered, so a full order's is a lower bound. Each figure is from one run.

| Load | Refused | Unanswered | p99, ms | Cores | Order, and µs | Voter, and µs |
|---|---|---|---|---|---|---|
| 1,000,000 for 10 s | None | None | 881, 823 | 13.9, 13.7 | 96%, 94%; 3.7, 3.6 | 63%, 61%; 2.4, 2.3 |
| 1,000,000 for 5 s, five dead | None | None | 1,204 | 12.9 | Full | 49%; 1.9 |
| The same, five scattering | None | None | 1,339 | 13.3 | Full | 51%; 2.0 |
| The same, five reversing | **From 2.4 s on** | 128,849, behind refused bundles | | 13.3 | Full | 65% |
| 800,000 for 6 s, five dead | None | None | 1,307 | 12.2 | Full; 4.6 | 49%; 2.2 |
| The same, five scattering | None | None | 1,298 | 12.3 | Full; 4.6 | 48%; 2.2 |
| The same, five reversing | None | None | 1,438 | 12.2 | Full; 4.6 | 47%; 2.1 |
| 400,000 for 8 s on 8 cores, in 3.0 GB | None | None | 612, 610, 614 | 6.2, 6.3, 6.1 | 43%, 39%, 38%; 3.4, 3.1, 3.0 | 28%, 29%, 26%; 2.2, 2.3, 2.0 |
| 3181c103: 800,000, five dead | None | None | 922 | 11.7 | 91%; 4.2 | 46%; 2.1 |
| 3181c103: 400,000 on 8 cores | None | None | 614 | 6.3 | 39%; 3.1 | 29%; 2.3 |

**No row with five faulty is carried.** The order was full, so the runs that refused nothing were falling behind, and were too short to be shed. The highest rate at which it had time to spare was 750,000: with five dead at 36e8e407's code (94% busy, p99 1,006), and with five reversing before it (92%, p99 987).

**The one pair at 800,000 is worse than before the change.** The host took about 1% in dfc7d707's run and none in the other. One pair cannot tell that from the spread of the benchmark below, and it was not repeated.

**The healthy rate needs a quiet host.** A third run of it ended when the stand-ins fell behind, while the host took about 3% of the whole run. Eleven runs of earlier builds at 750,000 or 1,000,000, in which the host took 4 to 34%, all shed load.

These are µs of processor a unit on the same machine, in three runs in turn of `BenchmarkCrowd/bundles` and `BenchmarkPass`, with ten cases at once. The order's code at 91094109 is the final one.

| Case | 3181c103 | 91094109 |
|---|---|---|
| Order, healthy-1M | 2.6, 2.7, 2.3 | 2.6, 2.3, 3.2 |
| Order, detours10-1M | 2.9, 3.5, 3.3 | 3.5, 2.7, 3.9 |
| Order, detours10-dead5-1M | 3.1, 4.1, 3.5 | 3.6, 3.4, 4.6 |
| Order, reverse5-1M | 2.6, 3.1, 2.7 | 3.2, 2.6, 3.8 |
| Order, scatter5-in-turn-1M | 2.9, 3.3, 3.2 | 3.5, 3.0, 4.0 |
| Order, loss0.1-1M | 2.3, 2.7, 2.5 | 2.9, 2.4, 3.4 |
| Order, healthy-2M | 2.2, 2.9, 2.4 | 2.7, 2.4, 3.2 |
| Voter, 1,000,000 | 1.2, 1.2, 1.0 | 1.1, 1.0, 1.3 |
| Voter, five dead | 1.1, 1.2, 1.0 | 1.0, 1.2, 1.1 |
| Voter, 2,000,000 | 1.0, 1.0, 1.2 | 1.2, 1.0, 1.4 |

The order's medians are 2 to 18% higher after the change, inside a spread of up to 45%. With both builds side by side at once, the first five cases took from 7% less to 2% more in one run, and from 27% less to 20% more in another.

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

# A flat order

**Problem.** The Order stage took 3.2 to 4.6 µs a unit at 1,000,000 calls a second. The aims were 1.5, and 2.5 with five faulty or 0.1% loss, with the same output.

**Result.** It takes about two thirds of what it did on Zen 5, and three quarters on Zen 3. **The aim of 1.5 is missed,** and so is 2.5 under liars.

These are µs of processor a unit in `BenchmarkCrowd`, against 799a5473, in three runs each. On Zen 5 both builds ran at once on two cores of a machine with a load average of 60 to 110.
The Zen 3 has no AVX-512, and ran only these eight cases at once, at f881f149. The last three rows have [the new valve](a-valve-that-earns.md) too.

| At 1,000,000 unless it says otherwise | Zen 5, before | After | Zen 3, before | After |
|---|---|---|---|---|
| Healthy | 3.2, 3.3, 3.8 | 1.7, 2.2, 2.3 | 2.6, 2.7, 2.9 | 2.2, 2.2, 2.7 |
| Healthy, 2,000,000 | 3.2, 3.6, 4.0 | 2.2, 2.4, 2.5 | 2.6, 2.6, 2.7 | 2.1, 2.1, 2.2 |
| Merged sessions | 2.1, 2.3, 2.3 | 1.4, 1.6, 1.7 | | 1.4, at 21635a8c |
| 0.1% loss | 3.1, 3.4, 3.7 | 1.7, 2.1, 2.3 | 2.8, 2.8, 3.0 | 2.4, 2.4, 2.5 |
| Five reversing | 4.2, 4.2, 4.3 | 2.9, 3.0, 3.1 | 2.8, 2.9, 3.5 | 2.9, 3.0, 3.1 |
| Five scattering, in turn | 4.4, 4.5, 4.7 | 2.9, 3.3, 3.5 | 3.2, 3.2, 3.3 | 2.8, 2.8, 3.1 |
| Five dead | 2.6, 3.4, 3.6 | 1.7, 1.8, 2.3 | 2.6, 2.7, 2.8 | 2.2, 2.5, 2.5 |
| Routes within 20 ms | 4.2, 4.8, 4.8 | 3.2, 3.4, 3.6 | 3.4, 3.4, 3.7 | 3.1, 3.3, 3.6 |
| Five dead and 0.1% loss | 5.0, 6.2, 6.2 | 3.3, 3.4, 4.0 | 5.2, 5.2, 5.5 | 3.7, 4.2, 4.7 |

At 2,000,000 there are 446,000 units a second, so the stage would be 92 to 110% busy, against an aim of 90%. With AVX-512 turned off, the Zen 5 took 2.1 against 3.5.
In one run each, format 1 and 101 operators took 0.63 to 0.83 of their earlier time. Until the valve changed, the checkpoints of both builds were the same.

## The design

A prototype was told each client's site, and was ten times slower than the old order without that. So the old index's grouping by stamps stayed, with its sieve and its searches for crowded cases, and what lies under it was replaced.

| Change | Gain by itself, healthy, on Zen 5 |
|---|---|
| Prefetch into the second-level cache (bb4c2efa) | 11% on the old code, and 20% on the new. None on Zen 3 |
| The index's leaves are the only copy of the stamps, in 32 bits. Keys are found for 16 at once, minima are tightened only after a vain search, and a root with no blocker needs no path. Notes are a ring (3649baed) | About 30% more. The parts were not timed apart |
| New entries are in tiles too, and admission reads a header once (f4f3f7c0) | 4% |
| Cells are loaded while the minima are lowered (f881f149) | 3% |
| A few blockers are weighed one by one (7ca18f79) | None when healthy. Five dead with loss, 5.5 to 4.5 µs |
| A session's bundles in one step (21635a8c) | Within the noise. It was a seventh of the stage on 21 machines, where it has not been timed again |

**Zen 5 drops most of a long burst of first-level prefetches.** With 256 random lines and 17 ns of work on each, an item took 68 ns with no prefetch, 46 with `PREFETCHT0`, 21 with `PREFETCHT1` and 28 with plain loads.
Where the use follows at once, as in the pool, plain loads are better.

Small differences were timed by switching between variants from block to block in one process, which repeats to about 1%. Two processes differ by 10% or more.

## Hostile cases

The rule alone, without the ledger's gains, took 0.5 to 1.3 times as long as before in 15 of the worst cases of `BenchmarkQueued` and `BenchmarkScenario`, in one run each. **Eleven were slower,** by up to 5 µs a unit.
Leaves are twice as wide, a sieve must now find all keys, and the valve allows more steps. A second run of the two cases with skew differed by 4%, where the first had 25 to 30%. [Later figures](several-edges-at-once.md) have three runs of each.

A lane whose stamps are over 53 s from the rest gives each of its entries a row, and takes the slow path. That needs a `max_expiry` above the default, and was tested for its output but not timed.

## What failed, and wrong guesses

| Tried | Finding |
|---|---|
| Bursts of 256 prefetches, at first | The first flat store gained 5%, since they were dropped |
| Shortlists of up to 256 leaves | Backlogs took twice as long. The limit is now 48 blockers, or 256 with a sieve |
| Fewer instructions in the loop over reports | 0 to 2% slower |
| Prefetching in step with that loop, or a batch ahead | Within 1% on Zen 5. Not timed on Zen 3 |
| Prefetching the next roots' leaves, free slots, or more roots | Within 2% |
| Smaller notes | Not built. Twice the size cost only 3% |
| Other ways to compare a tile | 15 ns each, even from the first-level cache, so vector operations are the limit |
| Reading on other goroutines | Not built. A block's reports depend on the last one's output, and on a full machine the stage already waits for a processor |

## What stands in the way

A unit costs ten tiles at 15 ns, and about 50 cache lines at 4 to 9 ns if they overlap. That is a floor of 0.35 to 0.6 µs, so the stage is about four times its floor.
The profile is flat: reports 30%, admission 16%, searches 16%, the rest of the walk 11%, building the index 10%, output 7% and keys 5%. No variant above moved it by more than 3%.

The next step is to make a unit's number its slot, which would remove the note from every report, and then to write that loop in assembly. That might save a fifth. Merged sessions already save a quarter.

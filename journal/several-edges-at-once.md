# Several edges at once

**Problem.** [The valve that earns](a-valve-that-earns.md) allows more steps, so planted rings and one liar's pump cost up to half as much again as in edition 7.
Counting showed that about 60% of their tiles went to entries that had been weighed before, and were asked again because their best blocker had been output.

**Choice.** A weighing keeps a list of the best edges. A first search finds one, as before, and each that follows a used-up list finds four times as many, up to 64.
An entry that had no infinite edge is not searched for one again. The output is unchanged.

**Result.** At 1,000,000 single transactions a second, tiles for each fell from 118 to 55 under five liars' rings, and from 138 to 66 under the pump.

These are µs a unit for the rule alone, from `lab/races`, `BenchmarkScenario` and `BenchmarkQueued*`. Each is the median and range of three runs, in turn with 799a5473, with all 17 cases at once on 32 EPYC cores.

| Case | 799a5473 | Now |
|---|---|---|
| Five liars' rings at 1,000,000 | 5.6 (5.3-6.1) | 5.6 (4.7-6.2) |
| One liar's pump at 1,000,000 | 5.9 (5.4-6.1) | 5.5 (5.3-5.9) |
| liars1-ring1-spread450 | 24 (22-26) | 7.9 (6.7-8.2) |
| liars5-ring1 | 4.8 (4.7-5.1) | 4.1 (3.9-5.6) |
| frames100-1M | 0.25 (0.24-0.49) | 0.23 (0.22-0.23) |
| most300-dead6 | 6.6 (6.4-9.2) | 5.2 (3.5-6.6) |
| most300-dead8 | 5.2 (3.7-7.0) | 2.1 (2.0-3.2) |
| most2000-dead6 | 8.4 (8.1-13) | 5.7 (5.6-9.1) |
| most2000-dead8 | 17 (14-18) | 17 (14-18) |
| skew | 6.8 (6.0-7.2) | 7.3 (6.8-7.8) |
| skew-scramble5 | 8.6 (7.9-9.6) | 9.1 (8.0-9.1) |
| skew-silent5 | 11 (9.9-12) | 13 (11-13) |
| silent5-loss1 | 6.3 (6.3-7.0) | 6.9 (6.1-7.4) |
| scramble5-loss1 | 7.1 (7.0-7.9) | 9.7 (7.5-9.8) |
| most1000-dead5 | 4.0 (3.7-4.8) | 4.4 (3.3-4.6) |
| most3000-lost0.01 | 15 (14-20) | 20 (11-20) |
| most3000-lost0.5 | 19 (17-24) | 27 (20-28) |

**The aim that no case be slower is still missed.** The last eight have medians 6 to 43% higher, though each range overlaps the old one. The worst use the sieve, or have five liars and 1% loss.
The ledger reports through a faster path than these benchmarks do.

**What failed.** Longer shortlists, of 128 to 1,024 blockers, saved up to a quarter of the tiles and spent that on judging blockers one by one.

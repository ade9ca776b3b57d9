# The order's sieve

**Problem.** The order must keep up with 150,000 tx/s in every scenario, on three cores at most. That is 6.7 us a transaction, and
skew with five scrambling liars took 17. A profile put two thirds of that in 810 tiles of search and a fifth in rebuilding the tree. When each lane's
delay is independent, any 16 entries have an early stamp in nearly every lane, so minima prune nothing. The rule is released, so its output could not change.

Times are us a transaction on machine A, a 32-core AMD EPYC virtual machine with a load average of 12 to 22. B was a like one that ran nothing else. Those of rejected options are one or two runs each.

| Option | Evidence | Kept |
|---|---|---|
| Three workers on the tree | Not built. A perfect split of searching and rebuilding would still leave about 7 us, for three cores | no |
| Bitmaps over the tree's own columns, 512 at a time | `skew` 8.8 to 4.3, but `skew-scramble5` only to 12: 132 sheets a transaction, since minima still chose the sheets | no |
| Bitmaps over entries in key order | An entry with d witnesses has a key below the target's (2f+1+d)-th stamp. That leaves 41 sheets: 8.9 | yes |
| Start it in the middle of a walk, not only between roots | One root's walk can be most of a block: 6.3 | yes |
| Search it for infinite edges too | 64 tiles to 4: 4.7 | yes |
| 32 grades, not 64 | Half the memory, up to twice the false passes, the same time | yes |
| One search for the valve's last two rungs | 3.3 to 2.3 searches, a fifth fewer sheets or tiles | yes |
| Use it whenever the tree costs 56 tiles a search | `healthy-1M` 3.8 to 6.4. A tree that is not searched is not rebuilt, so it went on looking costly | no |
| From 80 tiles, for searches of a third as many sheets, and rest after a sieve that most could not use | `healthy-1M` 3.7 against 3.6; without the rest, 4.1 | yes |
| Reserve its memory at once, and fetch row numbers first | No difference | no |
| Warm each report in the benchmark, as the ledger does | No difference with single transactions, slower with frames | no |

**Result.** Medians of three alternating runs, before and after.

| Scenario | Machine A | Machine B |
|---|---|---|
| `skew` | 7.9 to 3.5 | 16.0 to 7.2 |
| `skew-silent5` | 12.0 to 4.4 | 23.7 to 7.9 |
| `skew-scramble5` | 16.7 to 5.1 | 32.0 to 9.2 |
| `scramble5-loss1` | 10.4 to 6.2 | 18.2 to 10.0 |
| `healthy` | 2.0 to 2.0 | 2.9 to 3.4 |
| `healthy-1M` | 3.5 to 3.7 | 5.8 to 6.0 |
| `frames10-1M` | 0.54 to 0.56 | 0.93 to 1.05; eight more runs each, alone: 0.81 (0.75 to 0.93) to 0.84 (0.72 to 0.95) |
| `scramble5-seed3` | 3.6 to 4.3 | 6.8 to 6.8 |
| `scramble5-frames10-400k` | 5.3 to 6.1 | 9.9 to 10.3 |
| `liars1-ring1-spread450` | 4.6 to 5.1 | 6.9 to 8.7 |

The last three got slower: the choice between tree and sieve is a rough count of work, and there it picks wrongly.
In all 46 scenarios and on all three kernels, every block's output, batch ends and floor, and every twentieth snapshot, matched those of `06ef611`.

**Why still one core.** What is left is spread thin. In `scramble5-loss1` reports take a quarter, filling sheets a fifth and sifting a quarter.
Only the filling splits without guessing the walk, and three cores would save about an eighth by it. A million single transactions allow 1 us
each, and everything but their searches takes about 2, so parallel searches cannot reach that.

**Not tried.** Keeping sheets from one block to the next. An entry is now filled in about 16 times, but late reports would have to reach it.

**Wrong guesses.** That fewer bits for each comparison would be enough: the bound on keys mattered more. That a machine running nothing else
would be the faster one: B took 1.4 to 2 times as long as A, and its runs differed by up to two thirds.

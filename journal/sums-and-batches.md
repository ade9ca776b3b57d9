# What is left to save at a door

**Problem.** At 400,000 tx/s the doors and the desk are about three of an operator's six cores. Signatures are the largest part: a sixth to a quarter of the operator with AVX-512 IFMA, and over a third without. [One signature for each bundle](delegated-keys.md) would halve that, but stops every released reader. So the question was what can be saved with no change of format.

**Result.** Signatures cost 12% less, and dealing streams out saves about 2% of an operator at 700,000. Nothing else that I tried passed 1% of an operator.

## Sums along lists

A batch's sum kept 129 buckets in each of eight lanes. Each addition gathered eight buckets and scattered them again, which cost 46% of that step with IFMA. Now a lane walks its points from the largest digit down with one running sum, which stays in the lanes. That is also the first of Pippenger's two running sums, so the buckets' additions halve. The key cache fetches its slots side by side, and a key that came twice outlasts one that came once.

Old and new ran in turn in one process, on batches of 1,400 with the crowd's keys, on a busy Zen 4. These are the ratios of the medians.

| Design | IFMA | AVX2 |
|---|---|---|
| Points sorted by counting (before 5f98b35f) | 0.92 | 0.90 |
| The same with no load behind an unknown store (5f98b35f) | 0.92, 0.93 | 0.92 |
| **A list for each size of digit** (f76c4351) | 0.89, 0.88, 0.88 | 0.88, 0.88, 0.87 |

That is 2.4 µs a signature with IFMA, and 5.3 without. Batches of 256 gain 6% and 16%, and those of 16 gain 10% and nothing.

I had guessed that sorting stalled on stores, as it does where a host forbids loads to pass them. It was only many instructions: 5 ns for each digit, which ate the whole saving. Lists take one pass, and the walk hides behind the additions.

## Dealing streams out

A key costs a batch the same however often it signs. A door cut its half tick into stretches of time, so each batch had nearly every maker's keys. It now gathers for longer and deals whole streams to up to a third of its checkers (2cb62a14). By count that is 12% fewer additions at 400,000, and 24% at 1,000,000. The checkers also copy bodies for the desk, which was a quarter of the serial hand-over.

| `solo` at 700,000 on 16 cores of a quiet Zen 3, in turn | Before | After |
|---|---|---|
| Cores | 11.67, 10.61, 10.38 | 10.50, 10.36, 10.24 |
| p99, ms | 621, 618, 625 | 616, 629, 616 |

The first run was also that machine's first. The gain is at the edge of the noise, and I had expected the later cut to add 6 ms, which does not show.

## Not kept, or not built

| Idea | Finding |
|---|---|
| Fetching a pass's streams side by side (9db5f98a) | The poller fell from 1.97 to 1.92 s in `test/ingress`, three runs each, which is 1% of a door. The other misses are inside `crypto/tls`. Removed. |
| Delaying makers' acknowledgements | A door already sends 0.52 packets for each of a maker's frames. A light client's frame needs its own. |
| Products in fused multiplies of doubles, for AVX2 | By count 215 instructions against 245, and the rounding mode must change. |
| Ten limbs for the chain of squarings in AVX2 | By count 183 instructions against 214, so 5% of a check. |
| Sparse weights, with 13 digits in place of 16 | By count under 4% of a check, for a new argument of safety. |
| Tables of hot keys, and no square root for R | 63 additions cost as much as today's whole check, and the tables take 300 MB. |

## What stands in the way

Additions and square roots are 60% of a check with IFMA, and 75% without. Reading sockets is a fifth of an operator, of which over half is the kernel's.

One forgery from a proven stream sends light clients among the unproven for 22 s, where batches have 256 signatures. `solo` plants such forgeries, so its figures include that. Without AVX-512, at 160,000 through two doors, a signature then took 9 µs against 5 to 6. Letting those batches grow while none is spoilt would save about 2% of an operator, by estimate.

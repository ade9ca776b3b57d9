# The ordering rule

**Problem.** Fair ordering by majority (Aequitas, Themis) promises only that a later transaction is in no
earlier *batch*. At 150,000 tx/s round the world there is only one batch, so the promise protects nobody.
Median stamps are cheap, but a liar moves a median.

## The study that came first

These figures are from a **simulation** made before the product: 21 lanes on 8 sites, 150,000 tx/s for 2 s, one
run each, no network or agreement. Its rule had no infinite edges and truncated its divisions.

| Case | Rule | Largest batch | Liars win at a lead of 2, 10, 50 ms |
|---|---|---|---|
| Healthy (1 s) | majority edges | 149,841: all | |
| Healthy | median stamp | 299,081: all | |
| Healthy; one lane paused; 50-200 ms of skew | at most f witnesses | 1 | |
| Five paused | at most f witnesses | 458 | |
| One liar | median stamp | all | 43%, 12%, 0% |
| Five liars | median stamp | all | 100%, 98%, 32% |
| Five liars | median, a batch a block | 3,188, but promise 3 broken 129,005 times | the same |
| Five liars | at most f witnesses | 1 to 153 | 0%, 0%, 0% |
| One liar, planted cycles | break at the least lead | all | 100%, 100%, 0% (up to 30 ms) |
| One liar, planted cycles | break at the least lead per dissenter | all | 100%, 0%, 0% (up to 7 ms) |
| Five liars, planted cycles | the same | all | 100%, 100%, 0% (up to 31 ms) |

**Choice.** Draw an edge only where at most f lanes disagree, and break cycles at the least lead per dissenter.
The product's own simulation ([docs/protocol.md](../docs/protocol.md#the-order)) repeated the comparison with over 1,000
races a figure, and agreed.

## What changed: the first walk follows the lowest key

The starting design always followed the blocker with the longest lead, infinite edges first. That is a
branch-and-bound search, and it must be repeated on every step back. Any blocker will do in that walk, since it
outputs only what has no blocker left. Following the lowest key lets one search list a transaction's blockers
for the whole block. Commit `f23b326` has the old walk. Counts for 1 s of traffic (the valve's constants changed
in the same step, so the second and third rows mix two effects):

| Case | Longest lead: searches, tiles per transaction | Lowest key |
|---|---|---|
| Healthy | 1.11, 60 | 1.00, 56 |
| Five silent, 1% loss | 6.9, 355 | 3.5, 142 |
| Five liars, five honest lanes withheld | 7.6, 342 | 3.5, 144 |

The weighed walk, which alone forces anything out, is as designed.

## The tilt formula is a little low

The starting design gives spread x k/(n-k) for k liars. A hill climb (`BenchmarkWorstTilt`) beat that for one liar: 49.5 ms
against 37.5 at n = 5 and 21.4 against 18.75 at n = 9, with a 150 ms spread. Both equal spread/(n-2), so the docs
publish spread x k/(n-k-1). With two and three liars it stayed below that. A climb gives a lower bound, not a proof.
Its first version found no tilt at all: it gave the victim the same stamp in every lane, and promise 7 protected it.

## Do the tests bite?

Five rules were removed in turn. Truncating the division, and not holding the batch open under the valve, each
failed the named test, the comparison with the reference and the check of the promises. Dropping infinite edges failed
the comparison. Dropping them only under the valve passed 400 random worlds, so it got a named test that fails.
Dropping a search's allowance for the length of a frame is still not caught: the leaves' rounding hides it.

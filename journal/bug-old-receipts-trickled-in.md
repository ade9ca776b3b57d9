# After a short cut on a busy network, receipts trickled in for half a minute

| | |
|---|---|
| Found by | A model tester, in a record of five real operators under an overload. |
| How it showed | The operators carried 120,000 calls a second on two cores. A trader sent 2,000 bundles a second, heard nothing for 3 s, and connected again. New calls got their receipts at once, but those of the cut came at about 250 a second. A watch should end by 10 s past the expiry. With no cut the longest wait was 4.1 s, and on four cores 5.6 s. |
| Cause | The recent pages hold only seconds of such a feed. Beyond them each watched bundle was a lookup of its own, which rebuilt its 64 positions from the disk twice, with all of any large bundle that reached into them. Lookups get an eighth of crowded processors. |
| Fix | The second read now keeps those 64 entries, and they answer the turn's other lookups. Format 1 needs no second read, so it makes one only when two receipts lie together. |
| Test | `TestOldReceiptsThatLieTogetherCostLittleMoreThanOne`. `TestOldReceiptsThatLieTogetherAreWholeAndVerify` guards the proofs. |
| Cost | A bundle with no wanted neighbour takes about a quarter longer. An old receipt can have a later block's certificate, which the wire format allows. |

## Results

In alternate runs with three cuts each, on a busy host, the longest waits were 43.4 and 39.6 s before, and 6.8 and 8.3 s after.

These are microseconds for each of 60 receipts from the disk, as medians of three. Format 1 was timed before it got its own rule.

| The wanted units | Before | After |
|---|---|---|
| Bundles of one call, side by side | 290 | 16 |
| Every fifth such bundle | 125 | 28 |
| Every hundredth | 125 | 157 |
| Bundles of 100 calls | 147 | 157 |
| Format 1, side by side | 190 | 11 |

## What failed

- A third read, after each receipt, cost scattered bundles half as much again.
- A second read for every format 1 call doubled the cost of scattered ones.
- The first guess was that lookups over HTTP from the same address took the turns. The delay showed without any.

## What is left

Receipts that lie over 64 positions apart gain nothing. Each still reads and hashes the bundles beside it, since `Archive.Lookup` returns bodies. `TestAnOldReceiptCostsLessThanTheBundlesBesideIt` shows that.

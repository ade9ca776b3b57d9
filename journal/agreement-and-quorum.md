# The agreement protocol and its quorum

**Problem.** On the map of `workloads/world.json` a round trip takes up to 325 ms, and a receipt must come within
a second at p99, also with five operators dead. An engine that decides one block at a time makes a
transaction wait for the block before its own to finish. That is reasoning from the round trips; no such
engine was run for this entry.

**Choice.** A stable leader proposes every tick without waiting. Two all-to-all rounds follow, prepare and
commit, and the commit signs the result, so a receipt needs no third round. Votes carry no certificates:
they are 114 and 210 bytes, where a certificate is 1,120. The quorum is 15 of 21.

## Shorter paths

All figures are simulated (`go test ./internal/consensus -run Study -study -v`): the real machine on fake
hosts, 21 operators, up to 2 ms of jitter each way, 2 ms syncs, 1 ms to order a block, one seed. Each is
the p50/p99 in ms from a moment until the final watermark passes it, weighted by client site. The five
dead are one each in Oregon, London and Frankfurt and two in Virginia.

| Leader | q = 15 | q = 14 | One round of 19 | Five dead, 15 | Five dead, 14 | 20 ms tick | 5 ms tick |
|---|---|---|---|---|---|---|---|
| Oregon | 335/392 | 302/347 | 272/336 | 413/446 | 389/427 | 350/406 | 329/385 |
| Frankfurt | 349/389 | 337/366 | 264/346 | 448/497 | 447/497 | 359/401 | 343/382 |
| Virginia | 355/407 | 306/361 | 277/366 | 434/462 | 424/461 | 361/415 | 348/398 |
| London | 358/398 | 335/373 | 271/355 | 452/498 | 449/496 | 362/405 | 351/388 |
| Singapore | 360/428 | 355/366 | 289/327 | 485/568 | 481/567 | 375/444 | 353/419 |
| Tokyo | 380/463 | 348/389 | 310/360 | 451/511 | 429/510 | 397/480 | 377/459 |
| Sydney | 428/513 | 392/436 | 356/408 | 497/558 | 473/557 | 439/526 | 424/506 |
| São Paulo | 466/518 | 410/420 | 388/477 | 539/571 | 531/570 | 469/524 | 460/510 |

- **A central leader** is worth up to 131 ms at p50 and costs nothing, so it is taken.
- **A quorum of 14** gains 33 ms at p50 and 45 at p99 under the best leader, and 24 and 19 with five dead.
  It is safe with 6 faulty instead of 8. An old disk that goes unnoticed is one more faulty operator, so
  with five liars 14 leaves room for one such accident and 15 for three. Kept at 15. If the healthy p99
  must fall by 45 ms, this is the cheapest way: it is one expression in `protocol`.
- **One round of 19** gains 63 ms at p50 and 56 at p99. The column is the time to 19 prepares, so it is a
  best case, and the protocol is **not in the product**: fd71d08 built it later, and 0c8a06c left it out. It gives nothing with three operators down, every
  operator would order blocks before they are certified, and timeouts would have to carry last votes so
  that a new leader could recover a fast commit. Against a quorum of 14 it gains only 30 and 11 ms.
- **Halving the tick** gains 6 ms and doubles the signatures. Doubling it loses 15 ms.

I expected Virginia to be the best seat. Oregon is, because it is the only site near both Asia and Virginia.

## Does the checking catch anything?

13,000 seeds of `TestChaos` passed at n = 5 and 9 (the last 3,000 on the code as it stands), and 200 at n = 21. Rules were then removed one at a time, in a scratch copy:

| Rule removed | Seeds that fail, of 100 |
|---|---|
| No vote after a timeout | 100 |
| No vote after a timeout to a later view | 100 |
| Promises are stored | 93 |
| The highest certificate is stored | 57 |
| A view starts from its opening | 47 |
| A stale node keeps silent | 4 |

The first spin model kept a set of signers for each block and did not finish three views in a minute.
Sorting the operators, and forgetting the signers of whatever has a quorum, cut two views from 6.1 million
states to under one million even with wiped disks added, and three views now take 5.3 million.

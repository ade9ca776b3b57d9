# Own order by the agreed rule

## The problem

One liar could put a cancel ahead of its own order: it reports the pair backwards, and a planted ring is broken at that edge. [Holding calls](own-order.md) in clients and desks cannot help, since the swap happens in the agreed order.
And no block said that a transaction would never be ordered. A lonely one could be relayed for four minutes after it expired.

## The rule

A bundle names its predecessor, and [the ledger skips a report that comes before the predecessor's](../docs/protocol.md#own-order). The ordering rule is unchanged.

A model of single transactions ran the other candidates in 4,000 hostile worlds of five operators. B comes after A, and the first lane lies.

| Candidate | Counterexample | Worlds broken |
|---|---|---|
| B waits for A's position | All list `BXA`, so B lands in a later batch than X. | 3,371 (promise 3) |
| It waits in an open batch | A is never sent, so B waits 30 s. | 538 (promise 4) |
| B voids A | `BXYZA ABXYZ XYZAB YZABX ZABXY`: every honest lane has A first. | 3,701 (promise 4) |
| B waits only if f+1 list A | A liar forwards B by a faster route. | 2,409 (promise 4) |
| Only honest lanes keep the order | The same ring. | 652 (own order) |
| Both gates, and the horizon | | 0 |

The first draft let both formats die by the horizon. That dropped a transaction which every operator relayed 1.8 s late, and which the released rule orders. So format 1 keeps its rule, and a bundle is received only if it is listed by its expiry.
The draft also let five dead lanes and one stub with no body hold the horizon for ever.

## What it took to give a lane up

| Measure of 120 s behind | Verdict |
|---|---|
| The watermark less the frontier | An outage of two minutes gives up every lane that is not in the first block after it. A test fails. |
| Time counted while it trails the watermark | It gives up a far operator that always trails by 300 ms. Argued. |
| The marks that abandon lonely IDs | They count outputs too, so at 400,000 tx/s they move every 8 s. Argued. |
| The lesser of the first two, for each lane | Chosen. It costs 8 bytes a lane in a checkpoint. |

Such a lane's reports stop counting for viability too. Otherwise f liars and one dead operator that had the only body would hold the horizon for good. The price is that promise 4 counts that lane as faulty.

## Traps that building it found

- **A later call has a position, and the Orderer does not know it.** If the lane's gate asked for a position, an honest lane would list a bundle that names one, and be skipped. The Sealer's table has a bit for it.
- **A stub from before the seam.** A liar can leave a format 1 stub pending under a bundle's ID, thousands of years ahead. It would become a report of that bundle which passed no gate. The first block after the seam drops those.
- **An expired bundle can still become pending,** while another holds the horizon. To ignore it would skip honest reports of its successors. So ordered IDs are remembered, and restored, by the horizon and not the watermark.
- **A dead bundle can be owed,** since late reports count for the order. Its batch closes when it dies.

## The cost

The gate keeps no state. A run's note has its predecessor's name, and the order checks that as it takes the report, with that entry mostly in the cache. Only a bundle with no note yet is looked up.

The horizon looks at all that is pending twice a second, and keeps in a heap only the bundles that are about to expire. With lifetimes of 2 s those are few.
A liar can give 100,000 stubs the expiry of one viable bundle. So the one that held the horizon is asked first in the next block, which then takes 53 ns (`BenchmarkHeldHorizon`).

`BenchmarkCrowd` has 21 lanes and 400,000 tx/s. Makers' bundles are chained, and retail's are single. The table has ns of processor for each transaction, ordering plus sealing.
They are medians of 6 runs for bundles and 3 for format 1, on a busy machine where single runs vary by 30%.

| Five operators are | Bundles | Format 1 |
|---|---|---|
| honest | 1,008 + 657 | 1,236 + 431 |
| dead | 1,001 + 706 | 1,302 + 423 |
| reversing | 1,315 + 717 | 3,493 + 446 |
| reversing, but keeping each chain in turn | 1,225 + 733 | |
| scattering | 1,449 + 697 | 5,085 + 420 |
| scattering, but keeping each chain in turn | 1,395 + 728 | |

The target was that reversing liars add under 25%. They add 22% here, and 30% to ordering alone. In 13 more alternating runs they added 17%, and 23% to ordering.
Scattering adds 29%. Nothing put such a lane out [at first](liars-with-bundles.md), since it breaks no frame. Sealing a bundle costs more than a frame, since each later call's ID is a hash.

| Step | Gain in ordering |
|---|---|
| Headers and skipped runs are loaded ahead, and the count of calls is kept beside the slot | 11% when healthy, and 12% with reversing liars |
| The predecessor's ID no longer escapes to the heap, once for each transaction of either format | 3% in a profile of format 1, which had cost 9% more than before the gate. It then measured 5% less, so no cost is seen |
| Predecessors are loaded ahead, and the list of skips is sized in advance | None in 13 runs, so both were taken out |

I expected the check of each report to be the gate's cost. The profile put more in the first report of each bundle, waiting for its header.

## Checks

`model_test.go` is the rule with plain maps. The real ledger must match it block by block: in its feed, its horizon and the reports that are out of turn.

| Check | Result |
|---|---|
| 9,000 worlds of 5, 9 and 21 operators, with liars, refusals, late relays, outages, rings and restarts (`-run Worlds -worlds 9000`) | Own order and promises 3, 4, 6 and 7 held, and no honest report was skipped. Of 218,735 units, 5,801 died while pending. |
| 11,410 lies about a small ring | None swapped the pair. |
| A liar who lists stubs at the horizon and just in time, in every block | The horizon trails the watermark by at most 2 s, and with no liar not at all. |
| 17 faults put into the code, one at a time | Named tests caught 15. Two tests were tightened for the others. |
| 18,000 unruly blocks of the earlier editions | The same results as c31c116, checkpoints included. |

The worlds never open the valve. The order's own tests hold promise 6 with it open.

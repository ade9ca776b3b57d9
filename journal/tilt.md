# Tilt under planted cycles

**Problem.** Liars who plant cycles won most close races. The aims were that one liar wins at most 1% of races led by 2 ms, and five at most 10%, with none from 35 ms.

**Result.** One liar fell from 25 ms (36 with loss) to 3, which just misses the aim. **Five gain as much as before**, and nothing that we tried changes that without a map that someone must be trusted to write.

## The adversary

`lab/races` plays six attacks against the real order, each adapted to the rule's weights, rungs and relays, and reports the worst. Three matter.

- **Rings.** A beam search finds a chain from the thief back to the victim, each link stronger than the victim's edge. At each link some honest lanes get the next transaction as early as relays allow, and dissent. Links may be infinite edges, which cost no lead.
- **Pump.** A stream of the strongest rings holds the floor at their strength. A short chain then tows each thief out ahead of its victim. This is the best attack for one liar.
- **Snake.** This was new, and needs no liar and no timing. One burst of 18,000 transactions, sent forwards to six operators and backwards to the rest, makes a path of 18,000 steps. The valve was charged for all of it at once,
  so its floor passed every lead for over a second. The order was then that of median stamps, and one liar overturned 25 ms.

## The rivals

Commit `17f5baf` has them all (`go run ./lab/races -run map-bent/`). The traffic is the same: 20,000 tx/s, 50 races a bin, one seed. Each cell is the percent won at leads of 2-5, 10-20 and 35-50 ms.
One liar is in Frankfurt, and the five are those of `workloads/cartel.json`. Cost and p99 wait are for five liars' rings at 150,000 tx/s, in wall time on a busy machine.

| Rule | One liar | With 1% loss | Five liars | With 1% loss | µs a transaction; wait, ms |
|---|---|---|---|---|---|
| The second edition | 84, 8, 0 | 72, 18, 0 | 100, 100, 88 | 100, 100, 88 | 6.9; 443 |
| Valve charged step by step | 84, 0, 0 | | 100, 100, 88 | | |
| Weights 1, 4, 9, 12, 15 | 24, 8, 0 | | 100, 100, 88 | | |
| **Both** | 8, 0, 0 | 8, 0, 0 | 100, 100, 88 | 100, 98, 86 | 6.2; 427 |
| No valve (rings only) | 10, 0, 0 | 10, 0, 0 | 100, 98, 84 | 100, 92, 88 | 28.8; 429 |
| No valve; cut behind the member least like a broadcast (rings only) | 14, 24, 0 | 14, 20, 4 | 94, 80, 88 | 86, 80, 90 | |
| Map key, typed and tuned | 0, 0, 0 | 26, 22, 0 | 30, 4, 0 | 78, 72, 22 | 6.9; 410 |
| Map key, learnt, and liars report true delays | 8, 0, 0 | 26, 22, 0 | 38, 6, 0 | 84, 74, 26 | |
| Map key, learnt, and **bent** by the liars | 50, 24, 0 | 32, 18, 0 | 100, 100, 40 | 100, 98, 70 | 7.7; 426 |
| Gated, typed | 0, 0, 0 | 32, 10, 0 | 30, 4, 0 | 78, 72, 38 | 11.2; 438 |
| Gated, learnt and bent | 48, 24, 0 | 38, 14, 0 | 100, 100, 44 | 100, 98, 52 | |
| Both, and every body relayed at once (at `1860ea0`) | 0, 0, 0 | 0, 0, 0 | 94, 82, 0 | 96, 84, 0 | |

The **map key** dates a transaction by the earliest broadcast from a known site that would explain n-f of its stamps, and edges are cut only against it. **Gated** keeps weighing, and trusts the key only for transactions that fit a site.

- **A learnt map can be bent.** Ours took the delays between operators, let a liar only lengthen its own, and capped each by the way through a third. A hill climb over those lengths still gave five liars about all that they have today, and one liar far more.
  Liars can pose as a distant site, and no agreed data tells that from a real one. Learning from clients' traffic was not built: anyone can send any shape.
- **A typed map is the only thing that cuts five liars at close leads,** and only when all is calm. With 3% late stamps it gives 66, 46, 4; against far victims 70, 20, 0; against five in Europe 88, 76, 0.
  With loss it is worse than weights for one liar, and lets five who plant nothing overturn 28 ms, not 3. Gated cost 188 µs a transaction under attack with five lanes silent.
- **Sparing honest pairs from the floor gains nothing against five.** No valve at all is the limit of that idea, and rings alone win as much. It does help against one liar, at four times the cost. Nor can the rule tell which member is planted: a ring can be built from transactions that are tighter than its victim.
- **Prompt relays meet the aim of 35 ms, but cannot be had.** An operator learns that a send was staggered only from the far lane's silence, a round trip later, so a push then is no faster than today's fetch.
  To be prompt it must send every body to every peer: 600 MB/s for bodies of 200 bytes at 150,000 tx/s, by arithmetic. Operators already [push for suspect connections](liars.md#pushing-bodies), which a liar evades with padding.

No rule costs bytes except the last. The map rows have the old valve; without the snake, one liar gets 48, 0, 0 from the bent gated rule.
With five lanes silent and hostile clients, neither edition nor any map overturned anything. A leader who held five lanes 150 ms back changed little, except that five liars got 34, 16, 8 from the typed gated rule.

## Why weights work

Each honest lane must dissent somewhere on a ring, and the ring's leads add up to how far it fell back. One lane can fall only about 28 ms behind its neighbours before they relay to it. A whole site can fall 140 ms or more.
Dividing a lead by its dissenters treated both alike, so one liar's rings were made of whole sites. Now a site's edge is worth a third as much, and the best rings are of single lanes.

Longest lead that a ring overturns, in ms, as a mean over the victims' sites:

| Weights | One liar | Two | Three | Five at five sites | Five in Asia |
|---|---|---|---|---|---|
| 1, 2, 3, 4, 5 | 7.0 | 16 | 28 | 74 | 36 |
| 1, 3, 5, 7, 9 | 3.5 | 13 | 26 | 76 | 37 |
| 1, 4, 7, 10, 13 | 2.1 | 12 | 25 | 71 | 40 |
| **1, 4, 9, 12, 15** | 1.8 | 8 | 27 | 72 | 36 |
| 1, 5, 9, 13, 17 | 1.8 | 10 | 25 | 73 | 43 |

Squares gave five liars 79 to 93 ms, and cubes up to 176. With the new weights an open valve gave three liars 53 ms, since it rounded them up to five. A rung for three (`1860ea0`) made that 33.

**The price.** Where relays do not hold single lanes, the weights help a cartel and do not hinder one liar. With relays 35 ms slower, five liars' rings overturn 97 ms, not 85. So networks of under 21 keep the plain weights.
Five liars in Asia now win 44% at 35-50 ms, not 10%, though their longest lead fell from 57 ms to 48. Five in Europe win 76% there, not 64%, and with loss 74%, not 63%.

`BenchmarkCrowd`, in µs a transaction as medians of three: 1.21 before and 1.16 after when healthy, and 1.59 and 1.72 with five dead and 0.1% loss. Without cycles the output is the same, so no region is favoured.

## On real processes

With one liar in Frankfurt and the lab's chains, the longest lead overturned among all pairs was 5.4 ms before and 1.5 ms at `13c224b`. With five it was 45 and 46. That is one run each, at 2,000 tx/s on one machine.
In the published run of `workloads/tilt.json`, one liar's phase shows an overturned lead of 9 ms, though no race was lost. The five liars' phase follows at once and is the likely cause: played alone for 30 s, that liar overturned nothing over 1 µs.
**It has not been run with the crowd on real machines.** The witness passed an upgrade from 87afc58, whose blocks keep their rule.

## Wrong guesses, and what is left

- That weights alone would do. The snake undid them, and was found only by asking what else could lift the floor.
- That a learnt map could not be bent against one liar. The first climb assumed that a liar can be endlessly late, which `hold` does not allow, and so found bends that did not work.
- A path of more than 256 infinite edges is charged at any floor. On paper that lets one liar lift the floor to about 7 ms, if it aims hundreds of sends at 16 operators to within 20 µs. It was not built.
  Not charging for them would let five liars and their leader make the walk as costly as they like.
- What remains for one liar is the 28 ms within a site. A shorter wait before a relay would cut it, at the cost of needless fetches.

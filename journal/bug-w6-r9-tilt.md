# Liars who plant cycles win close races (open: no rule can end it)

| | |
|---|---|
| Found by | The searching adversary of `lab/races`. A model tester of liars then showed it with one liar on real processes. |
| How it showed | [The figures](../docs/fairness.md#tilt): among 21 operators one liar overturns leads of up to 3 ms, and five up to 65 ms, or 95 with loss. One liar overturns 33 ms among nine and 63 among five. On real processes the tester's liar reached 16 ms among nine (25 on starved cores) and 29 among five, or more while it could [stall relays](bug-liar-stalls-relays.md). Its runs of 21 were too starved to tell. |
| Cause | Staggered sends make cycles whose edges are stronger than a short lead that a liar disputes, and some edge of a cycle must be cut. |
| Fix | The stall is mended. The rule is that of the third edition, which took one liar of 21 from 25 ms to 3. |
| Test | `TestLiarsOverturnNoLead`, expected to fail. `TestARingOfSingleDissentsCostsOneLeadAndNoMore` has the ring below. |
| Cost | None. |
| Tried and failed | Cuts that heed the keys, below, and the rules in [Tilt under planted cycles](tilt.md). |

## No rule holds one liar to zero

Take n transactions, and let lane j stamp transaction i at g × ((i + j) mod n). Each leads the next, and the last the first, by g in every lane but one, and each lane is the exception once.
Any order puts some member ahead of the one before it. Let the lane that dissents on that pair be the liar, the earlier member an honest trade, and the rest the liar's own.
The reports are the same, and the victim led by g at every honest operator. A rule that draws lots loses with a chance of at least 1/n to some liar.

The ring needs a stagger of (n-1) × g. So where clients can stagger by S, every rule lets one liar overturn S/(n-1) for some victim, and the worst found against ours is about S/(n-2).
With a small g the ring hides in the jitter of an ordinary broadcast, so a map does not give zero either. What lowers the tilt is more operators and quicker relays.

## Cuts that heed the keys

The tester proposed to cut a cycle only at an edge that runs against the order of keys. That stops its own ring, unless the liar's one rank moves the key by more than the lead.
We tried it and two milder forms, in a scratch copy of the order and of `lab/races`. The adversary kept its old attacks, and gained weak links that run with the keys.
Each cell is the longest lead overturned, in ms, over eight attacks of 700 races and every place of the liar (three, among 21), at 3,000 tx/s with one seed.

| Rule | One of 5 | One of 9 | One of 21 | Five of 21 |
|---|---|---|---|---|
| **The weakest edge is cut** | 63 | 33 | 3.2 | 65 |
| Only an edge against the keys | 59 | 44 | 28 | 65 |
| An edge with the keys counts double | 53 | 32 | 3.6 | 65 |
| An edge with the keys and one dissenter is never cut | 59 | 33 | 3.2 | 65 |

None was adopted.

- What protects the victim's edge protects planted ones too. Where an edge with the keys cannot be cut, three links of no strength at all make a ring whose only edge against the keys is the victim's.
  One liar then gains the whole gap between the two middle arrivals, as under median stamps.
- The worst attack by one liar holds the valve open. The floor then drops the victim's edge and no cycle is cut at it, so the choice of cut changes little.

# The tail on lossy links

**Problem.** Loss of 0.1% added over 100 ms to the median wait, and 1% doubled it ([the runs](trade-offs-on-real-machines.md)).
TCP holds up everything behind a lost packet for a round trip.

**Which messages matter.** A vote has slack in its quorum. But a voter needs the proposal, all n lanes, and every client frame that those
lanes name. With 38 sessions it receives about 4,750 frames a second against 1,000 segments, so by arithmetic most stalls are on clients' streams.
A late frame was asked of the first peer to name it, which tends to be near the client and far from the asker.

| Remedy | Commit | Added packets | p50 at 1%, three runs | p99 |
|---|---|---|---|---|
| None | 06ef611 | | 585, 591, 609 | 715, 737, 752 |
| a. Segments, proposals and votes twice | 435c3d6 | One or two a tick to each far peer | 585, 562, 540 | 722, 694, 660 |
| b. Segments and proposals passed to a neighbour | 0fb0339 | At most four a tick, to one peer | 557, 574, 568 | 694, 715, 715 |
| c. Late frames asked of the nearest peer too | a549889 | Only when a frame is late | 568, 585, 580 | 694, 790, 708 |
| a and c | 2127d1b | | 494, 504, 530 | 622, 640, 660 |
| All three | 7be5bfd | | 546, 509, 489 | 660, 667, 660 |

These are nine processes on two busy cores, at Tokyo, London and Virginia, with 1,000 tx/s for 10 s and two sessions a site; every run passed
the checker. With no loss, one run each gave 438/530 ms with no remedy and 429/519 with all. The lab's links have no congestion control and lose
nothing within a site, which flatters b and c, and the packet counts are arithmetic. No remedy does much alone, since a voter then waits for the other kind of stall.

**Kept: a and c.** Adding b gained nothing, and f42b5fb removed it. A receiver still takes a copied segment or proposal from any peer, since the signature decides.

**The bulk connection carries the copies.** It is idle in health, and a fourth class would have changed the greeting, which older operators refuse.

**Only copies are dropped as duplicates.** Dropping whichever came second is simpler, but a proposal's copy can come before its view opens
and be ignored, and repeats that mend a loss have the same bytes as the first.

**Copied segments wait apart.** Charged to whoever passed them on, a lying author's segments would fill an honest neighbour's room in the inbox.

**The nearest peer is asked as well, not instead.** It may lack a frame that was sent to few, and a longer spread is more tilt. The price
is a second copy of a late frame's bodies, also when frames are late because links are full. That was not tried under a burst.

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

**Kept: a and c.** Adding b gained nothing, and f42b5fb removed it. No release passes on another's message, so a receiver now takes a copy only from its author.

**On 21 machines** at 150,000 tx/s, alternately, two runs each of 14 scored seconds. The loss is on every packet, on top of the map's 0.01%. These are the
generators' own figures.

| Loss | No remedy: p50 | p99 | CPU, us | a and c: p50 | p99 | CPU, us |
|---|---|---|---|---|---|---|
| None added | 436, 435 | 505, 490 | 14.4, 14.0 | 437, 436 | 459, 470 | 15.9, 15.1 |
| 0.1% | 567, 571 | 663, 658 | 15.0, 15.5 | 485, 494 | 589, 596 | 17.9, 18.0 |
| 1% | 969, 979 | 1,581, 1,571 | 18.2, 20.1 | 881, 934 | 1,408, 1,520 | 19.7, 19.5 |

**Choice: a and c; b was removed.** I expected nothing on clean links, but the map's 0.01% is enough to set the p99. The price is 1.3 us at 150,000 tx/s, which
takes that row from just inside the CPU target to just outside; the wait matters more. At 1% neither holds a second: presumably Cubic's window limits the clients'
own streams, which no copy between operators mends. The first row is 2127d1b; the other two are 01b6210, which has the other changes of that day too.

An earlier series ran the generators on the operators' machines, with the leader sharing one with a second operator. That machine saturated, and changes of leader gave
p99 541, 1,231 and 1,300 with the remedies against 618, 560 and 695 without. So on a leader that is short of CPU, the added packets may do harm.

**Not while the feed is late.** The [fault runs](fault-runs-on-real-machines.md#five-more-runs) with the remedies went worse than the one without, and so did
[an overload](congestion-collapse.md#at-800000-txs). That is suggestive and no more, since the machines' speed drifted too. Both remedies now stop past a lag of 600 ms,
which gives up what they gained at 1%. The table was not run again.

Copies have since [moved into the mesh](cost-of-a-tick.md#copies), which replaced the next three decisions.

**The bulk connection carries the copies.** It is idle in health, and a fourth class would have changed the greeting, which older operators refuse.

**Only copies are dropped as duplicates.** Dropping whichever came second is simpler, but a proposal's copy can come before its view opens
and be ignored, and repeats that mend a loss have the same bytes as the first.

**Copied segments wait apart.** Under b, a lying author's segments would have filled an honest neighbour's room in the inbox. Now it keeps a copy from taking its original's room.

**The nearest peer is asked as well, not instead.** It may lack a frame that was sent to few, and a longer spread is more tilt. The price
is a second copy of a late frame's bodies, also when frames are late because links are full. Two minutes at 400,000 tx/s showed no harm from it.

## Copies with five dead

The lag of 600 ms was chosen on a healthy network. With five dead the feed is that late with no load at all: at 150,000 tx/s on 21 machines, the median operator published a block after 570 ms. So copies stopped just where they matter most. The leader then needs all 16 lanes, and a quorum 15 of 16 votes, so nearly any lost packet holds up a block. And a loss raised the lag, which kept them off.

This is a model of the map's links, with its 0.01% loss, blocking behind a lost packet, syncs of 2 ms and no load. It gives the time from a tick to finality at the median operator, as p50 and p99 in ms. A segment has about 14 packets at 400,000 tx/s.

| Packets in a segment | Healthy, no copies | Copies | Five dead, no copies | Copies |
|---|---|---|---|---|
| 4 | 319, 321 | 318, 320 | 399, 505 | 398, 400 |
| 8 | 319, 324 | 318, 320 | 404, 525 | 398, 400 |
| 17 | 319, 339 | 318, 320 | 423, 543 | 398, 409 |

Copies now go whenever the operator is in step. In place of the lag, a queue on either connection stops them, since that is what a full link looks like. At 1,000,000 tx/s a segment has about 40 KiB, which was over the limit of 32, so version 6 of the peer protocol (6671139b) takes 128.

One machine cannot show the gain, since without load the lag stays under 600 ms. There 21 operators with five dead, at 20,000 tx/s and 0.05% loss, had p99s of 701, 673 and 687 ms before, and 790, 673 and 653 after. The host was busy in the first three runs of the six.

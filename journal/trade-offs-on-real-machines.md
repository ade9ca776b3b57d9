# Trade-offs run on real machines

21 machines of 8 cores with the world map's delays, 150,000 tx/s, clients flushing every 8 ms, at dcb904b. **Each figure is one run
of 14 scored seconds**, after 16 of warm-up, on the same seed. These runs were not put through the checker, so p50 and p99 are
means of the 19 generators' own, weighted by their traffic, and "worst" is the worst generator's p99. The same settings gave a p99
of 522, 529 and 564 ms in three other places, so differences under 40 ms at p99 mean nothing.

## A shorter path

| Variant | p50 | p99 | Worst |
|---|---|---|---|
| Quorum 15, tick 20 ms (kept) | 442 | 564 | 653 |
| Quorum 14 (ee4fec4, removed by 14472d7) | 412 | 460 | 530 |
| Tick 10 ms | 429 | 508 | 580 |

**Quorum.** Fourteen would reach the aim of a 500 ms p99, and would vote on with seven silent. It keeps every promise at f = 5. I
kept 15 because it stays safe with eight faulty operators instead of six, and a node whose stale disk goes unnoticed is faulty on top
of the five who may be lying. A fork cannot be undone; 30 ms can be found elsewhere. It is a close call, and it cannot be changed on
a running network.

**Tick.** Ten milliseconds buys the 10 ms that it should, for about 2 us more CPU a transaction at this rate, which a burst cannot
spare. With no added delay and a 4 ms flush, 20 ms gave p50 57 and p99 93, and 10 ms gave 48 and 140. The tail there is stalls of
single machines, not the tick. It is a genesis parameter.

**The leader's site** and **a one-round commit** were only simulated: see [agreement-and-quorum.md](agreement-and-quorum.md). The
one-round commit was built later (fd71d08), and left out. It would order blocks before they are certified, so every dead leader would cost a rewind of up to
two seconds of traffic.

## Lossy links

The loss is each way, on every packet of every machine, on top of the map's 0.01%. The controller is the same for peers and clients.

| Loss | Cubic (kept): p50, p99, worst | BBR (f340b6d, removed by 1105ff8) |
|---|---|---|
| None added | 442, 564, 653 | 547, 636, 715 |
| 0.1% | 565, 651, 729 | 606, 704, 790 |
| 1% | 917, 1,220, 1,329, and one change of leader | 853, 954, 1,121 |

BBR paces each frame out at the rate that it has lately seen, which costs 100 ms on clean links. It wins only at 1%. Nothing was
refused in any of these. The packets here are up to 60,000 bytes; at 1,500, Cubic's window would suffer far more from the same loss,
so **this choice needs running again on a real network**. These runs came before [second routes](lossy-links.md) for segments, proposals and votes.

## More operators

Several operators shared each machine, so the tick and the flush were lengthened to keep the packet rate bearable. The figures are in
[the manual](figures-of-merged-traffic.md#more-operators). At n = 101, five to a machine, 50,000 tx/s saturated the machines and fell to
8,000; that says little about 101 machines.

What breaks next, by arithmetic: each operator checks about 2.4n operator signatures a tick, which is half a core at n = 101 and 20 ms;
and each client sends every byte n times, so the busiest maker's uplink, 300 MB/s at n = 21, is the real ceiling. Batch checks of
votes would fix the first, and relaying within a site the second.

An operator could spread over machines along its stages. Gateways stamp against one clock, keep the bodies and check signatures,
which is two thirds of the work and divides by connection. They pass only frame digests and references to one machine that runs
the lanes, agreement and the order, at about 3 us a transaction.

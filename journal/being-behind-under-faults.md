# Being behind, under faults

A model that wrote none of [the new states](being-behind.md) read them, and checked clients' records against [the promises](../docs/promises.md). No receipt was lost or moved, and no answer was wrong. Reading found two small faults. Restarts in turn at the burst's rate still miss.

## Found

| Fault | Mending |
|---|---|
| A lane that had sealed without its doors could then list what they had read before that frontier, with a later stamp. Promise 7 rests on true stamps. | Such a frame is refused as `behind`, like any other that comes late. |
| A chain that was picked up from kept frames was charged as if f+1 lanes listed it. So one client could spend the entries that are saved for what the order needs. | Each of its bundles is charged as a client's. |

Each has a test that failed before. Neither was shown on real processes.

## The records

The outside checker of Streams covers promises 1, 2 and 5 as clients see them, and those on Streams, sending and reading. The lab's checker judges promises 1 to 7 from the signed lanes.

| Run | Result |
|---|---|
| The eleven standard faults: seed 71 at 594f498e, and seed 72 at 17d1946b | Held, and all 27 planted faults were caught. |
| Five operators: repeated pauses and kills, f deaths or a blackout during a join, and a new disk killed twice as it fills. Seeds 12 and 15. | Held, over 950,000 positions. |
| The like, with old disks, a new key and a crawling machine, on a build that joins at 2 s under any load. Seeds 11 and 13. | Held. |
| That build with nine operators, seed 14 | No wrong answer, but **not all were ready in 60 s**. All feeds trailed, and the recorder stalled 304 times. With 100 stalls the same seed and build held, and so did 799a5473 with 156. That points to starvation, but does not prove it. |
| 18 lab runs, below | No violation. |

The host took up to 65% of this machine's time. So the outside checker never reached the 16,384 tx/s at which the unchanged program joins at 2 s, and only the lab's runs took that path unchanged.

The standard check's format 1 traders now queue in their client, which trips up to five of its rules on speed with no fault. With `Unordered`, seed 13 broke none of those.

## Times

These are three runs of each, on a separate machine of 32 cores that several networks shared. Each operator had one core, and there were five at 30,000 tx/s unless the row says otherwise. That took about 70% of a core. The first run's host was busy.

| Case | In step, in s | All history, in s | Traders |
|---|---|---|---|
| Away for 5 s | 7.0, 2.1, 1.9 | 16, 13, 12 (**misses** 5) | All ordered |
| Away for 16 s | 4.6, 2.4, 2.5 | 16, 15, 15 | All ordered |
| Away for 30 s | 1.9, 1.7, 1.7 | 24, 23, 21 | All ordered |
| A pause of 3 s at 45,000, with a fifth of the core spare | Overloaded before it, 14, 12 (**misses** 3) | | All ordered in the last two |
| Away for 30 s at 150,000 in large bundles, all on four cores | Serving after 7, 4, 3 | **42**, 27, 25, against a limit of 30 | No fault |

No restarted lane listed anything again.

## A machine that is too slow

One operator ran at 15% of its speed for 16 s, and joined two or three times.

- **Alone, it costs the others no more than its death.** All calls were ordered, with a p99 of 766 to 852 ms, against 737 to 829 ms if it was dead. The others' processor time did not change, and they sent it 2 to 3 MB/s.
- **Beside f dead, every block waits for its lane.** Among 13 operators at 21,000 tx/s, 95 to 100% were ordered, with a p99 of 1.7 to 3.3 s, against 0.7 to 0.9 s before. In the simulator its lane stood still for seconds at a time, though it no longer waited for its doors.

## Restarts in turn

21 machines restarted 3 s apart at 400,000 tx/s, and 52% was ordered. Several had lost a third of their time or more to their hosts.

A restarted operator's lane is silent until it has landed, since it must first learn what to list again. The first three joins took 1.9, 6.6 and 4.6 s. So four lanes were silent at once, and two starved operators set the watermark. The next restart then made more than f.

A new chain could perhaps keep time before the landing. That needs a rule for the old chain's pending reports, whose stamps the frontier would pass.

## Not tried

Lying sources and full disks were played only by 16 of the simulator's seeds. Peers of 0.6.0 were not played. Seed 6 with seams is still untraced.

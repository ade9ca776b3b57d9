# The cost of a unit

## The problem

On 21 machines at 460,000 tx/s (166,000 units a second), the median operator of 525bfab took 3.6 cores. Its voter was 47% busy, and on slow hosts it was full.
The aim was to halve the voter's time, and to cut all else that is not a signature. **The voter's aim was missed.**

The 42 profiles are flat. No line has 3% of the voter, and most of the busiest seem to wait for memory.

| Part of the voter | Share |
|---|---|
| Adopting a bundle into the pool, with its prefetching | 22% |
| Listing it | 18% |
| Trying segments that wait | 11% |
| Releasing runs | 10% |
| Peers' messages | 10% |
| Sealing the own lane | 7% |

A unit allocated 4.4 KB. Operators had 8 GiB, yet their heaps stayed near 4 GB, with `GOGC` at 50 to 75 under load. A calm process touched [only 3.7 GiB ahead](fixed-costs.md#the-heaps-room), and earned the rest slowly.

## What each change gained

`tidelab solo --memory-mb 8192 --profile burst` played merged sessions on eight cores of a shared AMD EPYC. These are milliseconds of processor time in 6 s at 400,000 tx/s, after 11 s of warm-up.
There were two runs before and three after, of which two also had the rejected `PREFETCHW`. All three had the larger batches. None was checked, generators were 0.1 s late or more, and the two groups were 13 minutes apart.

| Change | Where it shows | Before | After |
|---|---|---|---|
| A calm process takes all the room that its load can use | The collector and its barriers | 1,020 to 1,220 | 420 to 450 |
| Entries are hashed and triaged 32 at a time | `sumEntries` | 1,050 to 1,210 | 900 to 1,050 |
| The store loads bodies ahead | Publishing a page | 670 to 680 | 390 to 540 |
| So does admission | Reading the feed | 210 to 310 | 90 to 150 |
| Fingerprints are hashed 16 at a time | Naming bundles | 180 to 250 | 100 to 150 |
| A chain's two buckets load together | Reading frames | 530 to 750 | 550 to 560 |
| No branch for each of those 16 lanes | Validating bundles | 480 to 560 | 400 to 520 |
| A long queue no longer moves its blocks; fewer barriers | The voter | 2,150 to 2,320 | 1,800 to 1,980 |
| All | All but touching memory | 21,100 to 22,400 | 19,000 to 19,900 |
| | Touching memory | 430 to 440 | **3,500 to 3,700** |

Where ranges overlap, the gain is not proved. `BenchmarkGuess` went from 146, 149 and 170 ns an entry to 124, 146 and 149, with both builds side by side.

The room is touched once, but here that ran on into the burst and cost more than all the rest saved. At the default `memory` the room has not changed.

## What failed

| Try | Outcome |
|---|---|
| Plain stores for the pool's atomic ones on x86-64 (38e952b) | Those lines had 7% of the voter. The time only moved to later loads: 2,410 to 2,490 ms. |
| Probing four slots with no branch (395280d) | `Guess` took 680 to 910 ms, against 690 to 750. |
| Loading bodies ahead of the door's hand-over (d07cf69) | 1,320 to 1,420 ms, against 1,260 to 1,620. |
| `PREFETCHW` for the runs and slots that the voter writes, and loading ahead of its queues' ends | 1,800 to 1,980 ms, against 1,880. |
| Waiting for 1,536 signatures, not 768 (3416cc6) | The verifier's benchmark promised about 13%. Signatures took 3,440 to 3,830 ms, against 3,320 to 3,400. Batch sizes were not logged. |
| A build guided by the 21 machines' profiles | 19,750 ms in all, in one run. The build took 150 s of processor time. |

## Ceilings below a million

These come from reading, for 360,000 units a second. None was run at that rate.

| Limit | Reached at |
|---|---|
| A stream's 4,096 in hand at a door | A wait of 26 ms, for a maker of 130,000 tx/s. Median waits were 23 to 46 ms, so it is now 8,192. |
| The lane's room | A lag of about 1.2 s |
| A cut's 32,768 calls of a lane | About 1.5 million tx/s |
| Messages are copied against loss only up to 32 KiB | About 230,000 units a second. That costs only latency. |

## Left

- Wake-ups were not reduced. The scheduler takes 3% and waits for locks 0.2%. Most packets come from clients, and to read those later would delay their stamps.
- A bundle is still in two tables. To find it through its run would save about 4 of the voter's 35 cache misses, by a rough count.
- The lanes' entries are about 21 of the 33 pointers that the collector follows for a unit. They could hold numbers instead, but that changes who keeps a run alive.
- The archive copies each body, about a seventh of all allocation, so that the recent feed keeps no frame alive.
- To halve the voter, the pool's tables would have to leave its goroutine.

# The retail burst

## The question for many machines

With half of a burst of 400,000 calls a second sent singly, 21 operators of 8 cores order 47 to 81%. Which work fills a slow machine first, what do the others wait for, and are the generators the limit? One machine cannot say, since 21 operators need 168 cores, and its cores are alike. After each large change: does the burst hold, healthy and with five dead, and what fills next?

## Method

The runs are `retail.json` and its kin, on 21 operators and 12 generators of 8 virtual cores each, with the lab's links and `--sessions 2`. No machine was chosen or replaced. The operators' figures come from `tidelab time`, and the shares of work from all operators' profiles of seconds 1 to 5 of the step.

**The limit for the wait** is [that of the map](where-the-time-goes.md#method): 440 ms at p99, and 551 with five dead.

**The limit for the work** at 206,000 bundles a second is about 1.5 cores, with merged connections:

| Work that no design avoids | Count | Cores |
|---|---|---|
| One signature for each bundle, in batches | 206,000 at 3.5 µs | 0.7 |
| Each peer's entry is read, looked up, hashed and counted | 4.1 million at 60 ns | 0.25 |
| Each bundle is hashed, copied twice, and missed in four tables | 206,000 at 1.5 µs | 0.3 |
| Sockets and the disk | 110 MB/s in, and 120 to the log | 0.25 |

The test network's tunnels take about two more cores of each machine.

## Before (ccc4b751)

The machines were Zen 4. Hosts took 2% of the median one's time, and 33% of the worst. The checker gave no verdict, since the next run ended the generators that it was reading.

| | Limit | The step's first 4 s | Its seconds 2 to 13 |
|---|---|---|---|
| Ordered, of the whole step | All | | 76% |
| The median generator's p99, ms | 440 | 856 | 1,750 before the first refusal |
| Certified at half, 90% and all of the machines, ms | | 363, 375, 398 | 529, 553, 571 |
| Executed | | 372, 418, 795 | 553, 684, 1,762 |
| Published | | 491, 517, 799 | 876, 899, 1,762 |
| The median operator's cores | 1.5 | 4.7 | 4.2 |
| Computing; kernel and packets; disk; idle; stolen | | 54; 23; 1; 17; 3% | 44; 26; 1; 23; 3% |
| The voter is busy, at half, 90% and all | | 61, 73, 91% | 56, 81, 89% |
| The order | | 49, 52, 60% | 48, 60, 67% |
| The worst generator was late by, ms | | 29 | 240 |

| Work | Share |
|---|---|
| Signatures | 21% |
| The rest of a door's check, handing over and judging | 14% |
| Peers' segments | 18% |
| The voter; the order | 8.5; 7% |
| The seal, publishing and the log | 6% |
| First touches of a heap that grows | 6.5% |
| Clients' sockets; the desk's reading of the feed | 5; 2.6% |

**The machines were busy, and the last ones were full.** Five whose hosts took almost nothing were a little slower than the rest, and filled at about 5 cores. Each then stopped making progress altogether: its lag grew by a second each second until it joined. The budget stood at 800,000 to 990,000 meanwhile. When the sixth fell, the network stalled, and the budget fell to 130,000.

On the same machines, the makers' step with five dead was all ordered at a p99 of 879 ms, on 3.4 cores, and every promise held.

So there are three jobs: give every machine less to do, let a full one trail without falling, and bound admission by work.

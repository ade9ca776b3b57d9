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

## After each large change

Each column is its own set of Zen 4 machines, and one run. Hosts took 3 to 5% of the median machine in the step.

- **dcec06d6** has the first cuts to [the check](a-cheaper-check.md), [the lookups](lookups-under-the-hash.md), [the voter](a-cheaper-voter.md) and [the order](a-grid-of-stamps.md), and [lanes that go on through long passes](a-little-too-slow.md).
- **98420b31** adds most of the rest, [the window](one-window.md), and [room for the heap](touching-memory.md#room-for-the-retail-burst).
- **aaac4a71** has the last of those.

| `retail`, seconds 2 to 13 of the step | dcec06d6 | 98420b31 | aaac4a71 |
|---|---|---|---|
| Most that a host took | 17% | 25% | 33% |
| Ordered, of the whole step | 98.8% | **All** | 96.4% |
| The wait, p50 and p99, ms | 801; none | 606; 795 | 711; none |
| Certified at half, 90% and all | 422, 445, 447 | 318, 334, 361 | 389, 433, 1,048 |
| Executed | 444, 872, 918 | 327, 822, 1,394 | 396, 1,430, 1,701 |
| Published | 577, 892, 972 | 434, 822, 1,394 | 538, 1,529, 1,770 |
| The median operator's cores | 4.5 | 4.1 | 3.9 |
| Computing; kernel and packets; disk; idle | 49; 26; 1; 18% | 48; 22; 1; 22% | 44; 22; 1; 23% |
| The voter is busy, at half, 90% and all | 50, 80, 80% | 40, 59, 74% | 39, 66, 76% |
| The order | 47, 53, 59% | 41, 53, 61% | 41, 46, 56% |
| Why the last were last | Four were full | Three were full | Five were full |
| ccc4b751 on the same machines | 88% | Not run | Not run |

The first column lacks six operators, whose records were too large to fetch. In the third, the leader was among the slow ones. It was replaced as the step began, and the window took that stall for an overload.

| The mean operator's cores, seconds 1 to 5 | ccc4b751 | 98420b31 |
|---|---|---|
| All | 4.67 | 4.05 |
| Signatures | 0.98 | 0.87 |
| The rest of the checkers | 0.69 | 0.70 |
| Peers' links | 0.61 | 0.50 |
| The voter; the order | 0.40; 0.33 | 0.31; 0.32 |
| First touches of memory | 0.30 | Under 0.03 |
| The collector's marking | 0.14 | 0.06 |

The later run ordered more in those seconds, so it understates the gain for each bundle.

### The harder cases

| Share of the step ordered | 0.7.0 | dcec06d6 | 98420b31 | aaac4a71 | The same, with the governor |
|---|---|---|---|---|---|
| `retail-five-dead` | 47% | | | 74% | 74%, with no verdict |
| `panic` | 50% | | 83% | 68% | |
| `panic-five-dead` | | 50% | 44% | | |
| `five-die` | | | 87% | 98% | All, at a p99 of 1,831 ms |

0.7.0 and the last two columns shared their machines. Hosts took 18 to 51% of the worst one. Every run with a verdict kept every promise. The one without was ended while the checker read it. **The window and the governor cannot be told apart here.**

In `panic-five-dead`, the ordinary load's median wait fell from 924 to 627 ms through [a fix in the client](bug-a-resent-call-held-later-receipts.md).

### The last code (4167b335)

It also has the testers' fixes, and neither the leader's shorter cut nor the refusal behind dead bundles. The table below has its runs beside 0.7.0's, on Zen 4, and all eight kept every promise. `retail` was all ordered, though six joins showed that some machines were still full. **`retail-five-dead` ordered 49%,** against 74% for aaac4a71 on other machines. A host took 28% of a needed machine, and the median one was 45% idle. We did not trace whether the machines or the later commits made that difference.

| Case | File | Ordered | p99, ms | 0.7.0 |
|---|---|---|---|---|
| 150,000 | `step-short.json` | All | 547 | All, 575 ms |
| The step | The same | All | 664 | All, 700 ms |
| The step, in which five die | `step-five-die.json` | All | 909 | 75% |
| The step, with five dead from before it | The same, with deaths at 5 s | All | 1,421 | Not run |
| The step, with half of the calls from retail | `retail.json` | All | 827 | 75% |
| That, with five dead | `retail-five-dead.json` | 49% | | Not run |

One operator of 8 Zen 5 cores with eight doors and 8 GiB played `crowd-retail.json` in `tidelab solo --scripted`, at 191a6858. It ordered 8% of the step, and broke promise 4. Scripted clients ignore allowances, and the generators had 12 cores beside other work and ran 3.8 s late. So this shows only that the step does not fit. The run of `crowd.json` was cut off at 170 s.

### What failed

- **A build guided by these profiles** took 4.11 cores against 4.05, on the same machines. It was not kept.
- **Gains on one Zen 5 shrank on these machines,** whose cores are threads with small caches. A signature costs 1.5 µs here and about 4 there.
- **Dropping the second copy of each segment** was weighed and not tried. It is a sixth of an operator's bytes, but [takes 100 ms off the p99](lossy-links.md#copies-with-five-dead) with five dead.

### Against the baseline

On one machine of 32 cores, 21 operators took 22,500 calls a second and then 60,000 for 10 s, half of them single. The builds ran alternately.

| | 0b39b9aa | 172de6d9 |
|---|---|---|
| Ordered, in each run | 34, 59, 68% | 61%, all, all |
| p99, ms | None | None, 952, 1,090 |
| Processor time for a call, µs | 37, 31, 30 | 34, 21, 21 |
| An operator's peak memory, GB | 0.8 to 1.0 | 3.0 to 3.1 |

In each build's first run the generator was over 2 s late, and the baseline broke promise 4.

## What stands in the way

1. **The work is 2.6 times its limit, and is spread thin.** The target of 2.8 cores needs another quarter off. Signatures are the largest part, and [their arithmetic is near its limit](a-cheaper-check.md#the-limit). Most of the rest is cache misses, of which no line has 3%.
2. **So three to five of 21 machines are still full.** Healthy, the quorum can do without them. With five dead it cannot, and the step runs at the slowest one's pace, with the median machine a third idle.
3. **A full machine puts its doors and links before its order.** [One that is 15% short](a-little-too-slow.md#what-stands-in-the-way) orders about half of each second.
4. **Lanes that list only a part make the order dearer for all.** In `panic` the median order was 62 to 65% busy, against 41% in `retail`. [The searches](searches-beside-slow-lanes.md) are the cause.
5. **Retries add up to a third more frames,** just when the network is slow. Each is still hashed, judged and drafted.
6. **With five dead the p99 is about 800 ms at the ordinary load,** [250 over its limit](the-wait-with-five-dead.md). That leaves the burst 200 ms.

# Figures of release 0.7.0

[The manual](../docs/performance.md) has today's figures, and the machines and the method. These stood there until the limits were [played again](the-limits-with-liars.md). The step lasted 16 s.

## On busy hosts

These are runs of release 0.7.0 (108e5d12) on Zen 4 cores. **The hosts took 11 to 20% of the median machine's time, and 35 to 58% of the worst one's.** Only the first run of the first six rows was checked. The other runs' p99 is the median generator's.

| Case | File | Offered | Ordered, in each run | p99, ms | Target |
|---|---|---|---|---|---|
| A new network's first 10 s | `step.json` | 150,000 | All; all; all | 686; 1,290; 628 | All, in 600 ms |
| The step | The same | 400,000 | 99.0%; 98%; all | 2,343; none; 847 | 99.9%, in 750 ms |
| From 1 s after five die | `step-five-dead.json` | 150,000 | All; all; all | 1,208; 1,724; 882 | 99%, in 1 s |
| The step, with five dead | The same | 400,000 | 70%; 54%; 77% | | 99%, in 1 s |
| A step of 10 s in which five die, with 30% of clients retrying | `aftermath.json` | 400,000 | 50%; 98%; 93% | | 99%, in 1 s |
| From 3 s after it, for 6 s | The same | 150,000 | 22%; 99.7%; 97% | | All |
| The step for two minutes, with three machines at half speed | `step-slow.json`, lengthened | 400,000 | 79% | | 99.9%, in 750 ms |
| Five reverse, front-run or plant cycles | `full-cartel.json`, at half its length | 400,000 | 50 to 90%, by the lie | | 99%, in 1 s |
| Five then censor, equivocate or withhold | The same | 400,000 | 3 to 35%, by the lie | | 99%, in 1 s |
| A flood that five liars list, against [passes](../docs/passes.md) | `spam.json` | 150,000 | 73% | | 99.9% |
| One operator pauses for 3 s, and is in step 5 s later | `return-pause.json` | 400,000 | All | 810, then 1,656 | In step in 3 s |
| One restarts after 5 s, is in step 7 s later, and has all positions after 15 s | `return-restart.json` | 150,000 | All | 701 | 3 s and 5 s |
| All restart, 3 s apart, without waiting for readiness | `return-rolling.json` | 400,000 | 53% | | 99.9%, in 1 s |

**Promise 4 broke in the first run in which five died.** Two more operators, whose hosts took half of their time, were already seconds behind. Receipts stopped for 14 s, and 337,028 calls waited over 5 s. No other promise broke. With the liars, the feed trailed by up to 11 s.

Offered 600,000 to 1,000,000, these machines ordered 290,000 to 410,000. **1,000,000 has not been carried by 21 real operators.** [The journal](where-the-time-goes.md#the-final-code) has more.

## On quiet hosts

These are runs of an earlier commit (37419bc2) on Zen 3 cores without AVX-512. In the first, checked runs no host took over 12% of a machine, and the median operator used 4.4 cores. Release 0.7.0 was not played there.

| Case | Offered | Ordered, in each run | p50 and p99 of the first, ms |
|---|---|---|---|
| A new network's first 10 s | 150,000 | All | 509 and 602 |
| The step | 400,000 | All; 98% | 582 and 707 |
| From 1 s after five die | 150,000 | All | 623 and 807 |
| The step, with five dead | 400,000 | All; 98% | 764 and 991 |
| The step, in which five die, unchecked | 400,000 | 76% | |

## At an MTU of 1,500

Commit 3181c103 ordered 121,000 of 150,000, and at most 172,000, in one unchecked run. [The test network was the limit](where-the-time-goes.md#an-mtu-of-1500): it gave the median machine 376 Mbit/s of plain TCP, and an operator needs 340 at 150,000.

## One machine

[`tidelab solo`](../lab/README.md#solo) measures one real operator among 20 stand-ins. Here it had two doors and 16 Zen 3 cores without AVX-512, and 20,000 clients on their own TLS connections.

```sh
tidelab solo workloads/million.json --scripted --cores 16 --memory-mb 16384 --out DIR
```

These are runs of dfc7d707, which has this release's order, with [shorter phases](indexing-what-is-ripe.md#one-machine).

| Offered | Result | p99, ms | Target |
|---|---|---|---|
| 400,000 for 8 s, on 8 cores | All ordered, with 6.2 cores and 3 GB | 612; 610; 614 | 4.3 cores |
| 1,000,000 for 10 s | All ordered in two runs. A third failed on a busier host. | 881; 823 | 1 s |
| 800,000 or 1,000,000, with five dead, reversing or scattering | It fell behind. | Over 1,200 | 1 s |

At 1,000,000 the order was 95% busy. **With five faulty, 750,000 is the most that was carried.** [The operators' page](../docs/operators.md#sizing) has the costs.

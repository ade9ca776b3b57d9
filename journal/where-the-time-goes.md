# Where the time goes

This entry has a table for the burst at full size before the speed work, and one after each large change.

## The question for many machines

One machine gives each of 21 operators one core, so it cannot show a serial stage that fills beside idle cores, or machines that differ. On 21 machines of 8 cores, how does the wait divide, what are the machines doing meanwhile, and which are last? After each change: does the step hold there, healthy and with five dead, and what fills next on the way to 1,000,000?

## Method

The machines and workloads are those of [the manual](../docs/performance.md#twenty-one-operators), with the checker on. A call's parts come from the report's `stages_ms`, and the operators' from `tidelab time`, over the step less its first 2 s.

**The limit for the wait** is a model of the map with no load or loss, a sync of 2 ms and the best leader. A call goes to the operators, their reports to the leader, then come a proposal, two rounds of votes and the receipt. That is a mean of 409 ms and a p99 of 440. With the worst five dead it is 521 and 551.

**The limit for the work** is 1.8 cores at 400,000 tx/s: 0.8 to read sockets, 0.5 for batched signatures, and 0.5 for the hashes, copies and cache misses that no design avoids. These runs share connections, which saves most of the first. The test network's tunnels take most of the kernel's share below.

## Before the speed work (799a5473)

| In the step to 400,000 | Limit | Healthy | Five dead |
|---|---|---|---|
| Ordered | All | All | 29% |
| The wait of those ordered, p50 and p99, in ms | 409 and 440 | 614 and 733 | 1,090 and 3,572 |
| To the (2f+1)-th stamp | | 84 and 121 | 194 and 2,662 |
| From there to the block's time | | 37 and 76 | 109 and 374 |
| From there to the receipt | | 495 and 606 | 688 and 1,008 |
| A block is certified at half, 90% and all of the operators, in ms from its time | | 320, 356, 394 | 453, 473, 502 |
| It is executed | | 349, 540, 1,476 | 469, 532, 543 |
| It is published | | 466, 598, 1,476 | 628, 659, 663 |
| The median operator's cores | 1.8 | 3.9 | 2.0 |
| Its machine computes; is in the kernel or on packets; waits for its disk; is idle | | 39%; 28%; 1%; 26% | 19%; 19%; 1%; 52% |
| The voter is busy, at half, 90% and all | | 58, 83, 95% | 30, 54, 59% |
| The order; the seal, at half | | 31%; 21% | 13%; 5% |
| Listings that are relays | None | 1.5% | 24% |

**Healthy, the last three were slow machines whose voters filled.** Their hosts took 7 to 32% of their time, and two then listed under a tenth of the traffic, on more cores than the others. Three are within f, so this run ordered everything. Other sets of machines have had six, and ordered 78 to 88%.

**With five dead the machines mostly waited, for admission.** Nobody trailed and no stage was full. A host took half of one needed machine's time, and its stalls made the window refuse. Even 150,000 lost a quarter in the 7 s after the deaths.

So the work is in three parts: change how operators coordinate admission, give the serial stages less to do, and make trailing cheap.

## After each large change

Each column is one run on its own set of machines, and **the sets differ more than the commits do.** So the last rows give 799a5473 on the same machines, where it was played.

- **b91f1883** has the new admission, the first flat pool and order, and direct writes.
- **d1b91442** adds cheaper signatures, and an admission that bears a longer wait.
- **bcafef18** adds the flat gate, and a longer queue when blocks come in lumps.

| The healthy step | b91f1883 | d1b91442 | bcafef18 |
|---|---|---|---|
| Processors | Zen 3 | Zen 3 | Zen 5 |
| Time that hosts took, at half and at most | 2%, 11% | 3%, 25% | 14%, 53% |
| Ordered | All | All | 95.9% |
| The wait of those ordered, p50 and p99 | 780, 1,151 | 690, 862 | 1,114, 2,851 |
| To the (2f+1)-th stamp | 86, 139 | 87, 137 | 114, 473 |
| To the block's time | 39, 154 | 35, 76 | 63, 301 |
| To the receipt | 651, 915 | 569, 731 | 909, 2,130 |
| Certified at half, 90% and all | 414, 425, 447 | 372, 380, 412 | 562, 587, 613 |
| Executed | 463, 529, 1,155 | 406, 461, 883 | 615, 1,165, 1,688 |
| Published | 606, 635, 1,156 | 523, 569, 911 | 794, 1,165, 1,688 |
| The median operator's cores | 5.1 | 4.7 | 3.7 |
| Computing; kernel and packets; disk; idle | 58; 24; 1; 14% | 54; 23; 1; 17% | 37; 22; 1; 21% |
| The voter, at half, 90% and all | 45, 54, 92% | 42, 52, 65% | 44, 73, 79% |
| The order; the seal, at half | 35; 36% | 30; 23% | 32; 21% |
| Why the last were last | Two full machines | Hosts took 8 and 25% | Hosts took 29 to 53% |
| With five dead: ordered | 96.7% | 52% | 55% |
| The wait of those | 956, 1,274 | 1,257, 1,778 | 1,298, 3,195 |
| The median machine was idle | 18% | 40% | 39% |
| Most that a host took from a live operator | 12% | About 50% | 59% |
| 799a5473 there | 78% healthy | | 34% with five dead |

These runs were not checked:

| Case | b91f1883 | d1b91442 | bcafef18 |
|---|---|---|---|
| Three machines at half speed | 92% | All, at a p99 of about 1,060 | |
| Offered 400,000, 600,000, 800,000 and 1,000,000 in turn, in thousands ordered | 347, 362, 339, 238 | 332, 332, 390, 414 | 293, 348, 383, 373 |
| Five die in the step, with clients that retry; from 3 s after it | 73%; 99.9% | | |
| From 3 s after a blackout | 99.8% | | |
| Five liars at 400,000, by kind of lie | | 57 to 80% | |
| Hostile clients at 150,000: lost; p99 over the control | | None; 180 to 560 ms | |
| A restart after 5 s at 150,000: in step; all history | 2.6 s; 19 s | 2.1 s; 17 s | |
| Five return at once at 150,000 | | All | |
| All restart in turn at 400,000 | | | 52% |

Hostile clients were played at three tenths of their length, and three generators' tables were lost.

## After the testers' fixes (7e03b549)

The machines were Zen 5. [The manual](../docs/performance.md#twenty-one-operators) has the shares ordered and the waits, beside 799a5473's on the same machines.

| In the step | Healthy | Five dead |
|---|---|---|
| Time that hosts took, at half and at most | 12%, 36% | 18%, 44% |
| To the (2f+1)-th stamp, p50 and p99 | 85, 136 | 103, 151 |
| To the block's time | 36, 80 | 228, 903 |
| To the receipt | 503, 676 | 1,114, 1,970 |
| Certified at half, 90% and all | 323, 328, 334 | 682, 708, 712 |
| Executed | 345, 475, 1,058 | 730, 763, 1,236 |
| Published | 457, 529, 1,058 | 976, 1,001, 1,237 |
| The median operator's cores | 3.8 | 3.1 |
| Computing; kernel and packets; disk; idle | 40; 23; 1; 21% | 32; 21; 1; 25% |
| The voter, at half, 90% and all | 44, 57, 69% | 34, 54, 78% |
| The order; the seal, at half | 39; 26% | 29; 15% |
| Why the last were last | Hosts took 28 and 30% | A host took 42% |

The healthy p99 is 1.8 times its limit, and the work 2.1 times. **The aftermath was far worse than at b91f1883:** 48% of 150,000 from 3 s after the step, against 99.9%. Hosts took up to 46% here, and 11% there. Whether that or a later commit is the cause is not traced.

## The question for 1,000,000

Operators of 8 cores are full at about 400,000 without AVX-512. With a second machine each for their doors, which makes 16 cores, what do they carry, and what fills first? That needs 42 machines and their generators.

At bcafef18, with two doors on each second machine and 20 generators, it carried **323,000 of 1,000,000**, unchecked. That run does not find the limit of the code. Hosts took 34 to 47% of six cores' machines, and 35 to 59% of several doors'. Four to seven operators trailed, the budget swung between 190,000 and 870,000, and the median core's machine was 41% idle. A door took about 0.8 cores. With five dead those machines carried 150,000 of 400,000, and lost a quarter of 150,000.

Twice the machines give a host twice the chances to slow an operator. So 1,000,000 needs one machine of 16 cores for each, or a quorum that a jerky machine cannot hold up.

## What stands in the way

1. **With five dead, the slowest machine sets the pace.** Every cut needs all 16 lanes. Where no host took over 12%, the step was 97% ordered. Where one took half, it was just over half, with the others 40% idle.
2. **The budget swings in an overload,** by a factor of two to four every few seconds. So a network that has once begun to limit orders less than it did with no limit.
3. **Signatures fill a slow machine.** Without AVX-512 they were 44% of an operator, before they became a quarter cheaper. One that cannot check them all never catches up under that load, so restarts in turn pile up. [Delegated keys](delegated-keys.md) would halve them.
4. **A full machine waits in Go's scheduler.** A trailing voter was 90% busy by the clock on 0.3 of a core. [Priorities did not help](stage-priority.md).
5. **The work is 2 to 2.6 times its limit,** and the test network takes about two more cores of the eight.

## The question for the legs

With five dead or lying, which leg of a block's way grows, and whose lane does the leader wait for? One machine cannot say, since its operators are alike and share their cores. Then, after each change to the governor, the lanes or the core: do the step, the aftermath and restarts in turn hold on unequal machines?

A stolen machine spent over a third of its time on memory, 16 s after its start. Do five dead cost less once the heap is warm? Do holders of passes lose nothing while five liars list a flood?

## After the second round of work

Each column is its own set of machines. Only the last column's first healthy run and first run with five dead were checked.

- **93d63076** is the code of 273be3e9, with [the legs](five-faults-leg-by-leg.md) measured.
- **79fa7a02** adds [ordering before the certificate](ordering-before-the-certificate.md), [a cheaper return](a-cheaper-return.md) and [postdating](postdating.md).
- **a32f6c5c** adds [the new governor](a-steady-governor.md). Like 79fa7a02, it had a bug by which all lanes could postdate.
- **37419bc2** has the governor's last changes, and no postdating.

| | 93d63076 | 79fa7a02 | a32f6c5c | 37419bc2 |
|---|---|---|---|---|
| Processors | Zen 5 | Zen 4 | Zen 4 | Zen 3 |
| Time that hosts took, at half and at most | 9%, 49% | 16%, 53% | 12%, 56% | 2%, 12% |
| The healthy step: ordered | 97.5% | All | | All; 98% |
| Its p50 and p99 | 609, 778 | 622, 782 | | 582, 707 |
| To the (2f+1)-th stamp; to the block's time; to the receipt, at p99 | | | | 119; 73; 588 |
| Certified; executed; published, at half | 323; 346; 461 | 336; 347; 459 | | 322; 326; 431 |
| The median operator's cores | 3.1 | 3.6 | | 4.4 |
| The voter; the order; the seal, at half | 32; 28; 16% | 42; 32; 22% | | 39; 29; 18% |
| Five dead: ordered | All | [28 to 89%](postdating.md#results), on commits near it | 77%; 69% with a warm heap | All; 98% |
| Their p50 and p99 | 708, 937 | | | 764, 991 |
| From 3 s after that step | All | | 69%; all | All |
| Five die in the step; from 3 s after it | | | 82%; all | 76%; all |
| Five liars, by kind of lie | 98% to all | 26 to 87% | | |
| All restart in turn at 400,000 | | 45% | 52% | |
| In step after a pause of 3 s at 400,000 | | 10.5 s | 4 s | |
| Offered 600,000, 800,000 and 1,000,000, in thousands | | 565, 438, 429 | 357, 203, 284 | 356, 348, 387 |
| Holders' calls ordered in `spam.json` | | 88% | | 99%; 80% |
| 273be3e9 there: healthy; five dead | | | Not run; 39% | 98.5%; 98% |
| 273be3e9 there, overloaded | | | | 420, 431, 166 |

The p99s of unchecked runs are the median generator's. The 97.5% lost calls at one generator whose host made it 0.7 s late, with no limit in force. The first run of spam at 37419bc2 had [a relay that was later removed](lanes-that-list-spam.md), and the second did not, so that relay deserves another trial. Two more runs, of five dead and of a return after 60 s, overlapped by a slip of the timetable and gave nothing.

**The hosts decide more than the code does.** On quiet machines 273be3e9 already carried five dead, or nearly. The work shows where hosts are busy: 77% against 39%, in one pair of runs. The healthy p99 is now 1.6 times its limit, and with five dead 1.8 times. The work is 1.7 to 2.4 times its limit.

What stands in the way:

1. **With five faulty, [a slow machine sets the pace](five-faults-leg-by-leg.md#two-slow-machines).** It stalls, a limit begins, its door refuses what others admit, and it must then fetch that.
2. **A needed operator never counts as trailing,** so it relays while blocks wait for its vote.
3. **The budget goes by the median,** so more than f can fall behind before it drops.
4. **[The order](the-order-on-real-machines.md) is full at 1,000,000,** and with five faulty at about 800,000.

## The aftermath on one machine

`aftermath.json` of the shared workloads, with 21 operators of one core at 11% of its rates, once ordered 18% at 3181c103 and did not recover. That looked like the new governor's doing, and was not. While the host took half of the machine, 273be3e9 and 3181c103 ordered 28 and 27%, and both fell short in the warm-up. On a quiet Zen 3, played alternately three times each, both ordered all from 4 s after the step. In the step, in which five die, they ordered 73, 87 and 98%, against 89, 97 and 80%. All eight runs kept every promise.

## The last questions

Unequal machines decide these, so one machine cannot answer them.

1. Which of the last changes gain when five die in the step, beside a slow machine, in restarts in turn, and when liars list a flood?
2. On the final code, does each row of the tables hold, three times over for the headline rows, and for two minutes?
3. What do the crowd's own connections cost with five dead, and what does an MTU of 1,500 carry?

## An MTU of 1,500

At 3181c103, 21 operators and 12 generators had 8 cores each, with AVX-512. The load rose in steps of 8 to 10 s, in one unchecked run.

| Offered, in thousands | 50 | 100 | 150 | 250 | 400 |
|---|---|---|---|---|---|
| Ordered | 49 | 92 | 121 | 168 | 172 |
| The median generator's p99, ms | 956 | 622 | 1,021 | | |
| The worst generator was late by, s | 0.5 | 0.3 | 3.3 | 7.1 | 5.4 |

Just before, the operators' machines sent each other plain TCP as fast as it went, with nothing else running. Each took in 210 to 706 Mbit/s, and the median one 376. An operator needs 340 at 150,000 and 800 at 400,000, and the mean generator must send 440 at 150,000. So the test network is full at about 150,000, before the product is. The median operator used about 3 of its 8 cores. The run does not show that the product carries more at that MTU.

## The final code

108e5d12 ran on Zen 4 machines whose hosts took 11 to 20% of the median machine's time, and 35 to 58% of the worst one's. [The manual](figures-of-0-7-0.md#on-busy-hosts) has the rows. Three sets of machines were drawn for the last changes, and all had such hosts. So nothing here says whether those changes gain or lose on quiet ones.

| In the first, checked run | Healthy | Five dead |
|---|---|---|
| To the (2f+1)-th stamp, p50 and p99 | 102, 907 | 130, 543 |
| To the block's time | 39, 100 | 223, 801 |
| To the receipt | 528, 1,315 | 1,335, 2,638 |
| Certified; executed; published, at half | 378; 387; 510 | 648; 661; 1,098 |
| The median operator's cores | 3.6 | 2.8 |
| The voter; the order; the seal, at half | 47; 32; 18% | 31; 30; 8% |

A generator ran 0.6 s late in the healthy run. Another run's new network refused 13% of its first 5 s.

**The run that broke promise 4.** Operators 11 and 16 lost 49% of their time to their hosts, and had begun to trail when five others died. A quorum needed one of them. Each joined from a checkpoint 2 to 3 s later, lacked what a block needed 4 s after that, and then ordered final blocks for another 8 s. The others were half idle, with their doors shut. From 3 s after the step, 22% of the ordinary load was ordered for 6 s, and 40% in the next 8 s, as the five returned. After the split it was 97%, and after the blackout 84%.

**Liars.** In the order played, the shares ordered were 90% with five reversing, 85 and 62% with one and five front-running, 66 and 50% with planted cycles, 33% with censors, 3% with equivocation, and 4 and 35% with withholding. The checker gave no verdict in its time. The order was 84% busy while almost nothing was listed, so we suspected [the ripe index](indexing-what-is-ripe.md). One shorter run of each build did not bear that out, and the cause is not traced.

| Ordered, with five that | Censor | Then equivocate | Then withhold |
|---|---|---|---|
| 108e5d12 | 68% | 45% | 54% |
| The same without the ripe index | 83% | 67% | 26% |
| dfc7d707, which does not trail by the votes | 98% | 37% | 34% |

Offered 600,000, 800,000 and 1,000,000, it ordered 406,000, 287,000 and 321,000, and all of 150,000 from 3 s later. The restarted operator took 4.6 s to open its data, of the 7 s until it was in step.

On 8 quiet Zen 4 cores, `BenchmarkReplay` verified 3.3 to 3.7 million calls a second in three runs with `-warm`, and 2.2 and 2.4 million without. In one run of `BenchmarkLiveFeed`, pages were at most 0.74 s old in the burst, but up to 5.3 s old in the first 7 s.

The crowd on its own connections and 1,000,000 with doors were not played, since the cheaper runs did not hold.

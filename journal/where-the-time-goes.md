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

## The question for 1,000,000

Operators of 8 cores are full at about 400,000 without AVX-512. With a second machine each for their doors, which makes 16 cores, what do they carry, and what fills first? That needs 42 machines and their generators.

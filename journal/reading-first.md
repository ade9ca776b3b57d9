# Reading first, and two machines that differed

**Problem.** At 400,000 tx/s one operator held for a while on one machine and collapsed on another, and with 100,000 clients it refused from 220,000. [Nobody knew why](the-burst-with-doors.md).

**Method.** `tidelab solo` on 8 cores, with `/metrics` read twice a second, `perf` over all the operator's processes, and one execution trace. There were two virtual machines of 32 cores.
**Zen 5** was shared, and one build's cost there drifted by a quarter within minutes. **Zen 3** ran nothing else. A figure is from one run unless several stand together.

## The causes

| Cause | How it showed |
|---|---|
| **The idle machine has no IFMA.** | Its voter was less busy than the other's, yet it took a core more at 150,000 tx/s. That is what 9 µs more for each signature comes to. 400,000 need 4.4 cores there for signatures alone, so no build can hold them on 8. |
| **Makers starved in their sockets.** | The door read all 126,000 frames a second, but only 310,000 to 350,000 transactions. A pass shared 256 KiB equally among up to 512 streams, so the largest maker got 4 KiB a turn and sends 13 MB/s. The operator then fetched from peers 100,000 a second that lay in its own sockets, which made passes slower still. |
| **The poller had no priority.** | It parked in Go's own poller, and then waited for its helpers. With all processors busy, a read waited 34 to 40 ms. |
| **Doors interrupted the core.** | With nine processes on the same cores the voter cost half as much again as in one process. The collector's idle workers took every core, doors' too. |
| **Heads.** | In a burst, retail clients passed four frames a second, and then got a Head for each frame that they sent. |

## What each change gained

On Zen 5, but for the last column.

| Change | By itself | Verdict |
|---|---|---|
| The poller keeps a processor of its own, waits for no helper, and gives a backlog the bytes that others leave (b0a6d0f) | At 400,000 on a slow minute: 2,000 to 6,000 relayed a second, against 98,000 to 187,000 and a collapse. With eight doors at 150,000: 5.9 cores against 6.0. The three parts were not timed apart. | Kept |
| Doors on four cores and the core on the other four (46ddd82) | With 100,000 clients at 150,000: 4.2 cores against 5.9, and 330,000 held where 250,000 had collapsed. With only the doors confined, 4.6. | Kept with IFMA. Without it the doors starve: see below |
| Heads from eight frames a second (22e32b2) | Writes at 400,000 fell from 0.49 cores to 0.13. A client of four to seven frames a second now finds a hung door by its probes, in 2 to 4 s, or by a late receipt. | Kept |
| A reader with an offset in place of a slice (d68350b) | Reading segments fell from 0.13 cores to 0.07 or 0.09. Each byte had been a write barrier during a collection. | Kept |
| A segment out of order copies only the end of its relay line (043bf4b) | It had copied up to 2 MB, which was a third of a late voter. Not timed afterwards. | Kept |
| The poller rests 0.2 ms between crowded passes (f26e62a) | 0.24 cores of waking against 0.35, at 250,000 | **Removed.** It bought 2% of the cores with stamps up to 0.25 ms late |

A second reader found that my first version made a door's first frame wait for a whole collection, since `GOMAXPROCS` does: 1.15 s in its test (07e6cf6).

## Together

On Zen 5, in turn, with other tests on the remaining cores. p99 is the generators' own over each 2 s, as the median and the worst. These runs were not checked.

| Clients | Build | Cores at 150,000 | Cores at 400,000 | p99 there, ms | Refused in the run |
|---|---|---|---|---|---|
| 12,000, for 16 s | ea3414b | 3.4, 3.0, 2.4 | 6.5, 6.2, 6.3 | 670 and 798; 640 and 790; 640 and 839 | None |
| | 0f227e8 | 2.9, 2.1, 2.7 | 6.0, 5.6, 5.7 | 653 and 822; 634 and 752; 628 and 822 | None |
| 100,000, for 8 s | ea3414b | 5.5, 5.1, 5.1 | 7.5, 7.6, 7.4 | 985 in one, and two collapsed | 23,690; 665,726; 1,663,390 |
| | 0f227e8 | 4.6, 4.2, 4.4 | 7.1, 7.2, 7.1 | Medians of 946, 922 and 900 | 792; 355; 93 |

So with 12,000 clients the old build holds too when the host is quick, and the gain is a tenth of the cores and a wider margin. With 100,000 the new build also has the cores split.
One checked run of 0f227e8 held 400,000 for a whole minute: [the page of earlier figures](figures-of-earlier-commits.md#one-operator) has it.

On Zen 3, in turn, with the checker. Every run failed in its last phase. The first two rows did not record their processor, and their costs match the rest.

| Clients | Build | Cores at 150,000 | p99 there, ms | Ordered a second in the last phase |
|---|---|---|---|---|
| 12,000 | ea3414b | 4.89, 4.81, 4.54 | 629, 610, 594 | 163,000; 166,000; 236,000, of 400,000 |
| | ab282fc | 4.24, 4.51, 4.58 | 598, 600, 600 | 270,000; 240,000; 208,000 |
| 100,000 | ea3414b, six runs | 6.54 to 7.02 | 610 to 639, and one refused 735 | 131,000 to 220,000, of 220,000 |
| | Doors on four cores (ab282fc) | 5.60, 5.86, 6.00 | All refused some: 1,757; 53,888; 19,156 | 219,000; 203,000; 221,000, and 8 to 43% refused |
| | All share all (06b15a3) | 6.71, 6.76, 6.89 | 657, 678, and one refused 4,127 | 162,000; 158,000; 110,000 |

**The last row is worse than before.** Where nine processes already fight for too few cores, doors that read more eagerly leave the voter less. Five or six cores for the doors were not tried.

## What limits it now

With 100,000 clients the core has four cores and 2.4 GB. At 400,000 it needs 2.9 cores, and a collection takes 1.3 more for 0.3 s of every second. That adds 0.1 to 0.3 s to the wait, and on a slow minute starts the shedding.

| Not built | Why |
|---|---|
| Lanes' entries without pointers | They are 44% of marking: 73 ms of 166, in a model of the pool. Numbers in their place need a rule for stages that outlive a release. Folding only final segments would save about 0.13 cores and cost 0.05. |
| A heap goal of four fifths of the memory | 12% fewer collections, each as long, so the same p99. |
| A larger room | It bounds what liars can pin in memory, and that would double. |
| Delayed ACKs for makers | About 0.08 cores. A client that leaves Nagle's algorithm on could lose 40 ms. |

**Once it sheds, `solo` cannot recover.** Its stand-ins echo the operator's level and yet list everything, so the operator must fetch all that it refused, and its vote is needed for every block. No real network does both.
So the breaches of promise 4 in such runs say little about one. I left the yardstick as it is, so as not to pass it by changing it.

## Wrong guesses

- For a long time I looked for the machines' difference in the cost of waking a processor. One line of `/proc/cpuinfo` had it. Record the processor with every figure.
- I made half the cores for doors the default on the strength of one machine. The other showed that it depends on the cost of a signature.
- I expected the poller's own processor to save most of a core in wake-ups. It saved a tenth of one. Its gain was in who waits.
- I blamed the core's memory for the collapse with 100,000 clients. With 1.9 GB more, and its cores still shared with the doors, it collapsed just as soon.

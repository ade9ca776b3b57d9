# Why one operator collapsed in the burst

**Problem.** Each part of the rebuilt path was fast by itself, yet `tidelab solo` collapsed at 400,000 tx/s and never came back. In one run a stall of half a second did the same at 150,000.

**Method.** 12,000 TLS clients, one process, 8 cores and 4 GiB, with `/metrics` read twice a second, CPU and heap profiles, and an execution trace.
The machine was shared: the same 150,000 tx/s kept the voting goroutine 27% busy in one minute and 45% in another. Each figure is one run, and a difference under a third means little.

## Causes, in the order found

| Cause | How it showed | Change | What it gained |
|---|---|---|---|
| First touches of memory | Stalls of 100 to 500 ms only while the resident size grew. A burst on untouched memory spent 3 cores in the kernel. | Take three times the heap's goal ahead, one huge page at a time | With all memory taken at the start, and nothing else changed, 220,000 tx/s held on 4.4 cores |
| **A late voter made itself later** | Only the voter puts frames in the pool. Once it trailed, links missed every run and left it 20 lanes' lookups, at five times the cost. | A link waits until the pool has the frames up to its segment's frontier, and looks again | 400,000 tx/s went from collapsing in 2 s to holding for 7 s, on 5 to 6 cores |
| Six seconds of traffic in memory | 2.6 million transactions held and 2.4 GB alive, so collections came every second | Old segments stay for 0.75 s, not 3, while the pool is full; releases go by time, not by ticks | 1.1 million held, 1.3 to 1.5 GB alive |
| Prefetches that waited | `Run.Warm` had 0.8 s of flat time: the compiler's nil check loads the object | An explicit check | Gone from the profile |
| A run's cache lines were shifted | The runtime puts 8 bytes before a slab under 32 KiB, so `holds` shared a line with the next run's digest, which every link reads | Fields reordered to suit both alignments | Logging segments fell from 1.44 s to 0.63 in a burst of 12 s |
| The door's window shrank while the node was behind | 300,000 a second refused for credit, and then fetched one by one | It never shrinks; admission reopens slowly by itself | None refused for credit in the next run, which was back in step 2.5 s after its load ended |
| Turns of up to 2 s | A turn took every waiting segment and every queued message, but ordered at most 8 blocks | A budget for waiting segments; lanes have their own queue, and give 64 messages a turn | Not measured by itself. Both bursts that held to their end had it |
| Small batches in eight doors | 5.6 µs a signature at 150,000 tx/s | Frames wait up to 6 ms, or for 768 transactions | 4.2 µs. Doors' whole cost fell only from 3.3 cores to 3.2 |
| The stand-ins heard of frames late | Pending references grew to 240,000 while the oldest stayed young, and the operator refused for loneliness | Their index has 256 locks, not one. The lab signs more, and takes its memory, before the start | Pending stayed near 55,000 |

Not measured by themselves: plain stores in the table of transactions, queues that do not copy themselves, whole names kept only for the entries that have them, relaying after each segment, and 15 MB more for a door's collector.

## Where it stands

Only the run on 4 cores was judged by the checker. The others were ended once their load was over, so their p99 is the generators' own, over each 2 s: the least, the median and the most.

| Run, with 12,000 clients | Refused | p99, ms | Cores |
|---|---|---|---|
| 150,000 tx/s | none | 568, 603, 653 | 3 to 4 |
| **400,000 for 12 s** | none | 591, 729, 995 | 6.2 |
| 400,000 for 10 s, five killed before it | none | 790, 1,015, 1,144 | 5.9 |
| 250,000 for 8 s, five `lie_reverse` | none | 737, 839, 965 | 5 |
| 101 operators, 50,000 | none | 499, 535, 551 | 3.2 |
| 150,000 on 4 cores | none | 750 in all | 2.9 |

The run on 4 cores **failed** the rule that 99.9% come from the operator's own doors, with 99.4%. Its worst moment was a collection of 417 ms.

**The target is missed.** The burst's p99 is over 660 ms, and a burst of a minute was never run. The row in bold is the last run, on the quietest host.
On a busier one, runs of nearly the same code held for 4 to 10 s, and then failed after a collection, which takes 2 cores for 250 ms every 2.5 s.
The two serial stages get no priority from Go's scheduler, and fall behind. At a lag of 1.15 s the lane's room is used up, and the node refuses. The lab was then at 11 of its 12 cores, and its generators 50 to 500 ms late.

**It does not recover under heavy load.** Refusing costs more than admitting: a core for the refusals' writes, and the relay of all that the stand-ins list anyway.
Paused for 0.6 s at 250,000 tx/s, on a busy host, it stayed 1.5 to 3 s behind until the load ended. A link's wait does not cover frames that are still in the sockets, and the node also asked for 400 to 700 segments a second.

**With 100,000 clients** and eight doors, 150,000 tx/s took 5.5 to 6 cores, with a p99 of 590 to 690 ms. The burst collapsed at once, in one run before the doors' two changes.

## What to try next

- Entries with no pointers. They are about 9 of the 14 million pointers that a collection follows, by arithmetic.
- A larger room. It is an agreed rule, so it must begin at a height that blocks name.
- Look up long waiting segments on a stage, and do not ask for segments that are only queued.
- One write for many refusals, and refused bodies logged away from the voter.
- With 100,000 clients, eight doors take 1.7 GB and leave the core 2.4. A door then has 100 MB alive under a goal of 140, and in the burst it collected without pause.

## Wrong guesses, and what failed

- I took the slow touching for a fault of the large steps in which memory was made ready. Smaller steps leave the cost: about 200 MB a second, for a whole core. Only time helps, so a burst within 20 s of the first traffic still suffers.
- Taking all the memory at the start cures that. It was measured and not kept: five idle operators on a laptop would take 17 GB.
- My first budget for waiting segments let new ones pass them, and skipped their wants. Under a full burst nothing was then ordered for 3 s.
- Finding an entry's whole name by binary search cost the voter 0.5 s in 14 when frames were late. It is an index again.
- Waiting only if a segment missed over 64 runs left the voter hashing four segments in five. Waiting for any miss halved that.
- At 12,000 clients each sends over four frames a second, and so gets Heads. That is about half a core which the real crowd does not cost.

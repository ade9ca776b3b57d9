# Priority for the serial stages

## The problem

On 21 operators whose machines were 85% busy, the voter was 45% busy by the clock on 0.28 of a core, and trailing ones were 90% busy. Signatures took 44% of the processors. So the guess was that serial stages wait behind the checkers, and should go first.

## Method

Commit b647eb56 has the switches, which the environment variable `X` turns on. The next commit removes them. Each run is `tidelab solo` at 400,000 tx/s with the door in the core's process, on a Zen 3, from a generator that signs ahead and ignores advice. Three ran side by side, unchecked, with an execution trace of 3 s.

Stand-ins never slow down, so an operator that falls behind here is punished more than in a real network. The six-core runs are older than [the flat gate](flat-pool.md).

| Cores, and how busy | Checkers | Thousands ordered a second | Voter ready and not running | Until published, ms |
|---|---|---|---|---|
| 6, 92% | As they are | 283, 399, 387 | 46 to 51% | 475 to 706 |
| | Each adds a processor to the runtime | 310, 410, 331 | 16 to 25% | 354 to 400 |
| | Three, and not four | 149, 249, 78 | | |
| | On threads at nice 10 | 390, 362, 68 | 53 to 55%, while it kept up | 424 to 936 |
| | Both a processor and nice 10 | 108, 278, 77 | | |
| | A processor and `SCHED_IDLE` | 40, 41, 133 | | |
| 7, 80% | As they are | All, in five of six | 11 to 25% | 357 to 388 |
| | Each adds a processor | All, in four of six | 12 to 17% | 359 to 427 |
| | They yield within a batch | All, in five of six | 13 to 21% | 365 to 403 |

Each of the last three rows lost its first run, on untouched memory, and that is left out of their ranges.

## What it shows

- **The wait is real, and is for the runtime's processors.** At 92% the voter stood in a queue for half of the time. Locks took under 4%.
- **Priority makes it far worse.** The door is on the critical path too. Once it is late, chains have holes, bundles go through the gate and are fetched from peers, and the voter's own work rises from 0.25 of a core to 0.7. A late order makes no such work.
- **More processors move the wait to the kernel.** That saved 75 ms or more at 92%, carried no more, and gained nothing at 80%.

So nothing changed in the scheduling. Half of a late operator's voter went on the gate's tables, and those were replaced instead. What is left is to use less of the processors, and signatures are the most of that.

## Not tried

An operator that the quorum needs, and that has half a machine, could put its door, its lane and its prepares before its order. These runs favour that: it is the reverse of what failed.

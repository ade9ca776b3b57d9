# A cheaper voter, with bounded passes

In the retail burst the voter took 0.40 cores and was 56% busy by the clock. It now takes less, waits less for a core, and no longer has passes that grow with the clients' backlog.

## The problem

Profiles of 21 Zen 4 machines at ccc4b751 gave it 1.9 µs a bundle. Listing arrivals was 52% of that, the tick 12%, sealing the lane 9%, peers' messages 8%, execution 7% and taking frames from the desk 5%. No line had 3%.
On five machines its passes grew to between 0.3 and 1 s, since each took all the frames that had come during the last.

By a count, a bundle needs about eight cache lines that no cache has, and 42 bytes hashed. That is about 0.5 µs there. Votes, signatures and ticks take about 0.08 cores at any load.

## A usual bundle

Nearly every arrival is new to the pool, admitted and in its turn. It went through some thirty tests and two probes of the table, and loaded its header four times.

- **`AppendDraft` reads the header,** while the door has it in its cache.
- **What all arrivals share is asked once a pass** (`takesUsual`).
- **`Pool.Enlist` probes once,** and gives the place, both holds and the seat together.
- **Each is loaded eight arrivals ahead,** and not in batches that the voter waits for.

It leans on this: it only ever lists, and only what `admit` would list. Any doubt, such as a short name that the table has seen, leaves the arrival to `admit`. `TestUsualBundlesAreListedAsAnyOther` plays both ways in 14 states of the lane, and the simulator runs through it with no threshold.

`BenchmarkPass` at 206,000 units a second, cut to 2 s of warm-up, ran alternately with its parent on three cores of a busy Zen 5. The voter took 1.57, 1.64 and 1.58 µs a unit before, and 1.26, 1.37 and 1.38 after. By `perf`, listing went from 0.98 to 0.58.
On 21 machines, with the next section's changes and others' cuts to the pool, the voter went from 0.39 to 0.29 cores.

| Tried for listing, in turns within one run | µs a unit, two runs |
|---|---|
| `PREFETCHW` 16 arrivals ahead | 0.47, 0.49 |
| The same, with plain stores for the atomic ones | 0.45, 0.49 |
| **Six ahead, with plain stores.** We kept eight, and the atomic stores. | 0.45, 0.45 |
| Loads in batches of 64, as before | 0.47, 0.50 |
| `PREFETCHT1` 16 ahead, with plain stores | 0.56, 0.59 |
| Predecessors not loaded ahead, with plain stores | 0.60, 0.63 |

So we were wrong that the five atomic stores were dear, and loading ahead gained little over batches. The gain is from fewer instructions and the header.

Smaller cuts followed. A frame is drafted in place, and a batch's draft is used again (ac1b74e1), which was not timed. The writer counts calls as it lists, and an admission goes once it is output (fd146af7). That gave 1.09, 1.07 and 1.14 µs against 1.40, 1.14 and 1.06, so **no gain is shown.**

## Bounded passes

| Work that grew with a backlog | Now |
|---|---|
| The clients' frames | About 16,000 calls a pass. The frontier stops at the first frame that is left, as if the door had read no further, so no stamp changes. The simulator's cramped runs take two. |
| Refusals, credit and tallies, each of which took the door's locks | One queue for each door, which another goroutine empties in order. A stage would not do, since a Tally must follow its frames' refusals. |
| Looking up what has become overdue, and all that is overdue at each checkpoint | About 8,000 IDs a tick |
| Growing the pool's table, 35 ms in every retail burst | It starts as large as what may linger. |

These still grow. The figures are counted from the profiles, and were not measured.

| Work | Size |
|---|---|
| Handing up to 64 blocks to the sealer, or publishing as many | About 40 ms at 206,000 bundles a second. We limited publishing and took that back, since a join counts on all that is proved being published. |
| Pinning what is pending at a checkpoint | About 35 ms when lanes disagree by 2 s |
| Restarting the lane, and shutting the gate behind a skipped report | 0.3 to 0.7 µs for each own entry that is not final. Both must see one state of the lane. |

## Waiting for a core

On those machines 2.9 of an operator's threads waited in the kernel for every 4.5 that ran. That ratio is the whole gap between the voter's processor time and its time by the clock. [Slowing the door's checkers lost](stage-priority.md). So the voter alone is raised: it keeps to one thread, at a niceness ten lower (`tune.Favour`).

Five operators shared three overloaded cores, with 15,000 tx/s. These are the median voter's percentages by the clock, in three runs each.

| The voter | Busy |
|---|---|
| As it was | 11, 17, 20 |
| On a thread of its own | 13, 14, 13 |
| The same, with a slice of 1 ms | 27, 16, 25 |
| **The same, at niceness -10** | 10, 7, 9 |

One operator beside three other busy programs went from 17, 20 and 15 to 12, 13 and 11. The generator was late in all of these runs, so **they show no gain in the wait, and no loss.** The thread of its own may cost 0.01 to 0.02 cores.

It needs root or `LimitNICE`, which the service sets, and four cores. On fewer, the voter could starve the door. It still waits for one of the runtime's processors when all are taken.

## At full size

Each row is one run of `retail` on 21 machines, with all other changes of the time. Hosts differed between the runs.

| Commit | Bundles a second | The median voter, by the clock | The mean voter's cores |
|---|---|---|---|
| ccc4b751 | 167,000, with a stall | 56% | 0.40 |
| dcec06d6, with the usual path and bounded passes | 227,000 | 50% | 0.29 |
| 98420b31, with all of the above | 231,000 | 40% | 0.31 |

**The aim of 28% is missed.** In a trace of one second at a median operator, the voter ran for 37% of the time, and its longest pass took 9 ms. Locks cost it under 3%. Between passes it was ready and not running for 24%, or 0.3 ms a wake-up. We have no such trace from before, so we cannot say what its own thread adds to that.

What stands in the way is flat. A third of its time is listing, nearly all of it cache misses. Each unit is cold again as it is sealed in the lane, handed to the sealer, published and let go, which is a fifth. The rest is ticks, votes and peers' segments.

| Not built | Why not |
|---|---|
| A small table of the IDs that were just listed, for the gate | It would save about 4% of the voter, and every place that clears `Listed` would have to clear it too. |
| The door looks up the predecessor | A maker's is mostly in the same batch, and so not yet in the pool. |

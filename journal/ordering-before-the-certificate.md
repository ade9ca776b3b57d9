# Ordering before the certificate

**Problem.** An operator began to order a block when it was certified, and could commit only once it was sealed. In the step to 400,000 on 21 machines that took 16 ms at the median operator, and 55 at the 16th of 21, which a quorum needs. Yet the operator had voted for the block a round of votes before, and its stages stood idle for that block meanwhile.

[An earlier entry](parts-of-the-wait.md) rejected ordering sooner, since a lying leader could then make every operator rewind to a checkpoint. That is up to 2.5 s of blocks, and over a second of work in a burst.

## The design

- **A block goes to the ledger when this operator finds it valid,** unless it is the leader. Its step is *foreseen*. What the stages find of it waits for the certificate, so agreement and the lane learn the same things as before, in the same order.
- **Savepoints make a rewind short.** The order freezes what is pending once it has output four units for each slot that it has, and the seal copies its few fields. Nothing is encoded unless a rewind needs it. A rule by work, and not by time, keeps a million lonely IDs from being copied four times a second.
- **A leader that shows operators different blocks costs each one rewind.** After a foreseen block has lost to another of its view, nothing more of that view is foreseen.

No format or agreed rule changes.

## What it gained

These are the legs' mean lags in the step to 400,000, in ms, one unchecked run each. The machines differed, so only the differences within a run say much.

| From the certificate until | Before (93d63076, Zen 5) | After (79fa7a02, Zen 4) |
|---|---|---|
| The block is sealed, at the median operator | 16 | -80 |
| The same, at the 16th of 21 | 55 | -32 |
| It is final, at the median | 138 | 121 |

The map alone takes 88 for the last row. The step's p99 was 778 and 782, on sets whose hosts took 9% and 16% of the median machine's time, so **no gain in the p99 is shown.**

## What it costs

- A savepoint is about 2% of the order's time, by its profile in `BenchmarkCrowd`.
- In 200 seeds of the simulator, with 2,700 entries into a new view, rewinds rose from 5 to 219. Receipts resumed after a storm in 400 ms at the median, both before and after. The longest was 2.8 s before and 3.6 after. In 150 other seeds, with changes of committee, it was 2.8.
- A rewind under a full burst was not timed on real machines. By arithmetic it loads for 25 ms, and orders 300 ms of blocks again in the mean.

## Other options

| Option | Why not |
|---|---|
| Wait for 2f+1 prepares, so that a block hardly ever loses | On the map the 11th vote comes only 5 ms before the 16th |
| Foresee only under a leader that has led for a while | A liar can wait, and honest changes of view would still rewind to a checkpoint |
| A copy of the order's state at every block | About 2 ms a block at 1,000,000 |
| Rewind as soon as a new leader's other block is voted for | It was written, and is not in. It would hide a round of votes of each rewind, and passed 150 seeds. But with it one fixed seed with changes of committee carried its usual load again too late after a surge. The cause was not traced |
| Have the leader foresee its own blocks too | It was written, and is not in. The leader is central, so a quorum seldom waits for its commit, and with it a proof of never took 3.28 s against a limit of 3 in the simulator's test of saturated processors. The cause was not traced |
| Build a block's page before it is final too | It would save about 2 ms at 400,000 and 5 at 1,000,000, and a body may be logged again meanwhile |

## Late frames were a wrong guess

Real operators ask their peers for 5% of all units, and hold a lane 15 to 50 ms after they have read it. So commit 0349a256 asked the nearest peer before that had said it held a frame, and counted the grace from the frame's own stamp. In the simulator's world, with losses that make 8% of units wanted, those losses cost only 4 ms of a p50 of 404, and the change saved 2. The next commit removes it, with its study.

What is left of the wait on real machines follows the time that hosts take. An operator that lost a quarter of its time had its doors' frames after 35 ms and not 13, and took 6 ms for a sync and not 2. Seven such operators leave no quorum without one. Overwriting zeros, in place of appending, made no sync on our disk faster: 1.2 ms either way.

# The parts of the wait

**Problem.** The world's map allows a p99 of 440 ms, and the burst took 733. Five operators in one region took 20 ms at p50, against an aim of 12. This entry divides both, by marks that a scratch build put at each step of a block. Times are medians in ms.

## One region

Five operators played `one-region.json` at 20,000 tx/s with a 5 ms tick, on a quiet Zen 3 of 32 virtual cores and one disk. A hop is 1 ms by the map.

| Part | Floor | Measured | The rest is |
|---|---|---|---|
| From the scheduled send to the key | 1.5 | 3.2 | The generator's millisecond timer, and a late link |
| The wait for the tick | 2.5 | 2.5 | |
| Until the lane seals | 0.1 | 1.1 | A timer, the door's last batch, and three wake-ups |
| Three syncs, for the segment, the prepare and the commit | 0.1 on a disk with a safe cache | 3.1 | The disk: data, size and flush |
| Four hops, for the segment, the block, the prepare and the commit | 4 | 6.6 | The lab's timer, a signature, and four wake-ups each |
| The leader's wait for the last lane | 0 | 0.5 | |
| Order, seal, archive and match, with the passes between them | 0.1 | 0.5 | |
| The receipt, to its verification | 1.1 | 3.9 | By difference |
| **All** | **9.4** | **21.4** | |

Three alternating runs gave p50s of 22.9, 22.7 and 21.4 before the changes to the log, and 20.9, 21.4 and 22.1 after. The p99s were 48, 35 and 33, and then 32, 32 and 36. **So the aim of 12 and 20 is missed, and no gain is shown.** With this disk the floor itself is 12.4. A run on a busy Zen 5 with its data in memory took 19.7 where the disk took 28.7. No part is large: six late hops and the wake-ups of idle virtual cores make most of the rest.

| Option | Verdict |
|---|---|
| **Record a final block without a sync of its own** | Kept. That was a fourth sync in each tick, and the next vote queued behind it. In the simulator, a proof of never now meets its 3 s through pauses of 400 ms. |
| Send a prepare before its sync | Not built. A restarted operator never votes in its old view, so it could not vote twice. But a certificate could then outlive every copy of its block, and each crash would look like an old disk. |
| Begin the commit's sync while the block is ordered | Not built. It hides at most the 0.3 ms that ordering takes here. |
| Order a block when it is proposed | Not built then. It saves 11 ms at 400,000, and lets a lying leader make every operator rewind. [Savepoints later made that cheap](ordering-before-the-certificate.md). |
| Let the stages feed each other, without the voter | Not built. At 400,000 each pass between them took 0.4 to 0.9 ms. |

## The world, under load

A model of the map, with syncs of 2 ms and Oregon leading, has a block certified at the median operator 231 ms after its tick, and final after 319. On 21 machines [before the speed work](where-the-time-goes.md) that took 263 and 370 at 150,000, and 320 and 466 at 400,000.

In [`solo` at 400,000](direct-writes.md#result), before the flat order and pool, the real operator added this:

| Part | At 40,000 | At 400,000 |
|---|---|---|
| From the tick until its lane reports that tick | 3 | 30 |
| A peer's segment waits for the frames that it names | 0 | 40 |
| Order | 0.1 | 8.3 |
| Seal | 0.1 | 2.8 |
| The commit's sync | 0.8 | 1.0 |
| From finality to receipts | 0.3 | 2 |

The first column is from a busy Zen 5. **The door's delay is the largest part,** and makes the first two rows. The second also has each client's detour, of up to 10 ms, and overlaps the first, since the leader's door works while the segment travels.

**A lane gave its door half a tick.** A door that took 11 ms made the lane seal short of the tick, which the next segment then reported 20 ms later. The lane now waits for up to two ticks, or 50 ms. The price is that peers miss one or two segments as a door hangs. Five operators in one region at 150,000, with the usual tick and one restart, had a p50 of 82, 70 and 64 ms before, and 65, 56 and 55 after. The runs alternated, and the later build also had direct writes. The host was busy in the first three runs of the six.

**With five dead, lost packets made the tail:** see [copies with five dead](lossy-links.md#copies-with-five-dead).

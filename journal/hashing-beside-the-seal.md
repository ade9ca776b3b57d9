# Hashing beside the seal

**Problem.** The seal is serial, and would have filled at about 2,000,000 tx/s. Over half of it was hashing: each call's ID, its leaf, and the tree. Its time is also part of every receipt's wait.

**Design.** `protocol.SpanBuilder` takes the entries as they are numbered, and hashes each 1,024 with their low subtrees on another goroutine. A block of under 2,048 calls mostly starts none.

The sixteen lanes also spent as long on padding and on each lane's turn as on SHA-256 itself. Leaves, joins and calls' IDs each have one length, so `hashes.SumAlike` pads once and keeps the lanes in step. Verifiers and refills share that gain.

| Three runs each, alternately | Before | After |
|---|---|---|
| `BenchmarkCrowd` at 400,000 and 2,000,000 on a busy Zen 5, by its profile: all of the seal, in µs a call | 0.38, 0.34, 0.37 | 0.29, 0.30, 0.32 |
| The part of that on the seal's goroutine, in the last run | 0.37 | 0.20 |
| The stage is busy, in [`solo` at 400,000 on a quiet Zen 3](direct-writes.md#result) | 28, 27, 28% | 15, 15, 15% |
| A block's seal takes, in ms, there | 5.4, 5.1, 5.6 | 2.8, 2.6, 3.0 |

By the second row the stage is about 40% busy at 2,000,000, and by the third 75% on the older processor, which has no lanes. No whole operator has run at that rate.

**On full machines the first version lost.** I had thought that the seal's thread would run its helpers when it came to wait for them. But they had been moved to other threads' queues, behind signature checks. On 21 Zen 3 machines that were 85% busy, the stage took 36% of the time at the median, where all its work was 25% of a core, and the start's serial seal took 31%. Now the seal takes every part that no helper has begun, and waits only for those under way.

Those machines have no AVX-512, and spent 7% of their time hashing one input after another. Each round of the SHA extensions waits for the last, so `sumPair` hashes two inputs of equal blocks together. An input of 65 bytes takes 54 to 60 ns on a busy Zen 5, against 145 to 148 from the library (`BenchmarkInputsOf65Bytes`). That even beats `Sum`'s sixteen lanes there, at 72 to 81 ns. They stay first where both exist, since no Intel processor was at hand.

The floor is five blocks of SHA-256 and one cache miss, or about 0.11 µs a call. Two fifths of what is serial is the table of IDs, and as much is naming the later calls of bundles. The table was left alone: it takes 23 bytes a name, holds no pointer, and is looked up a span ahead.

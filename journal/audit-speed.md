# The speed of an audit and of the lab's checker

**Problem.** An audit on 8 cores must keep up with 400,000 tx/s, and [did not](reading-before-asking.md#readers).
The lab's checker took 84 s for 7 million positions on 21 machines.

## Choices

Each of 21 lanes lists each run, and every reader looked each entry up in a large map.

| Part | Chosen | Instead of | Why |
|---|---|---|---|
| The export's format | Unchanged | Runs by their numbers | It is released. |
| Serving | Runs by their stretch of the log | A map by address | Lanes list nearly in the log's order, so those stay in the cache. |
| | Only a bundle's header | Hashing its calls again | The export has no bodies, and the segment's signed hash confirms the header. |
| | One goroutine | Hashing on every core | An export's permit is for one core. |
| What both ends remember | Up to 262,144 runs | A million bundles | The export grows by under 1%. |
| Decoding | The pool's table, 64 names at a time | A small table before a map | Their cache misses overlap. |
| Conduct, the export's writer and the checker | `pool.Memo`, by a run's number, before the map | A memo alone | Numbers differ between two walks, and an export's stated length must not. |
| The feed | `Follow` verifies 16 pages ahead, and not 4 | A queue in the audit | That would ask for more of the feed than is certified, which tests forbid. |
| The checker's sources | All at once, with feeds, bodies and lanes side by side | One for each core, step by step | Its processor time, about 13 µs a position, explains little of the 84 s. |
| Its search for leaders | Skip to the next lower key | Stop where no later key is lower | One late unit with a low key made every search long. This was not timed. |

## What each gained

The history is that of [the earlier entry](reading-before-asking.md#readers): 2.18 million positions. The audit had 8 cores.
These are seconds in three alternating runs, on an idle machine without IFMA. The checker had two feed readers and one source, and ran beside `tidelab solo`'s own audit.

| | Downloading the reports | The audit | The checker |
|---|---|---|---|
| Before (86cec32) | 7.7, 7.5, 8.2 | 14.6, 10.9, 11.5 | 17.5, 15.5, 17.7 |
| All but the feed | 4.0, 4.1, 4.5 | 8.2, 8.1, 8.5; later 9.5, 8.6, 8.4 | 7.0, 7.6, 7.8 |
| The feed too | | 6.9, 6.8, 6.3 | |

That is 320,000 positions a second, so without IFMA the burst is **missed**. With IFMA, one run of 19bdceb took 5.3 s, which is 412,000.
The earlier audit printed the same report, byte for byte, in all three runs. The checker was not timed again on many machines.

**A wrong guess.** Decoding and conduct seemed to be the limit. Without IFMA the earlier audit was as quick as the second row's, once it had the quicker source, though it took 40 processor seconds and not 33. Both waited for signatures.

**Left.** The audit uses five of its eight cores. With IFMA, of 19 processor seconds, pages took 5.7, conduct 4.5, recomputing 3.8 and decoding 3.5.
Each of the last three is one goroutine. Next to try: sealing apart from ordering, and judging conduct apart from gathering stamps.

## The TypeScript client

These are three runs of the cases of `npm run bench` in Node, on 16 cores with IFMA that five local operators shared.

| `Stream` | Each call, to its receipt |
|---|---|
| One at a time | 20 ms, which is a tick |
| 15,000 of 100 bytes at once | 36, 30, 26 µs |
| 1,000 of 4,096 bytes at once | 67, 96, 63 µs |

All five operators were then stopped cleanly, with 32,000 positions, and were ready again in 0.26 to 0.30 s.

# The cost of a frame outside the replica

**Problem.** At e555d1c the crowd's burst from 90,000 clients collapsed with no fault. The doors' four cores were full: 35% in the collector, 27% in system calls and 17% in handshakes.
Without IFMA, 150,000 tx/s took 4.3 to 5.1 cores.

**Method.** Most runs are `tidelab solo` on the crowd's burst at 45% of its clients and rate, for 10 s, with four doors on two cores and the core on four.
That machine was a Zen 5 with other work on it, and its speed drifts by a quarter. A figure is from one run unless several stand together.

## The collector

I expected garbage for each frame, or fat connections. The cause was the door's memory limit. A door with 11,000 clients and 190 MB had 124 MB alive and a goal of 141 MB, so every 17 MB of garbage cost a walk over all its connections.
Connections were 7 to 8 kB each. Tables that were sized for a whole operator took 31 MB.

| Change | By itself |
|---|---|
| The lease reuses its queues' blocks (81d3abb) | A door's garbage in 6 s fell from 43 to 21 MB. **That was not enough:** on a busy minute the collector still took 30% of the doors, and 8% of calls were refused. |
| A door's tables follow its memory (4a4703c ends that) | 108 MB alive. With the row above, the collector fell from 9% of the doors' time to 1%, and stamps' lag at p99 from 61 ms to 4.5 and 5.1. |
| Huge pages for a door (81d3abb) | 20.9 µs a frame against 22.3, in one pair. That is within the drift. |
| A page of bundles is sized before it is encoded (81d3abb) | It had been 24% of the core's garbage, and is now 9%. |
| A batch's trees are hashed 16 at a time (4cceb77) | 226 ns a call against 428 in bundles of four, and 171 against 470 in bundles of 20. It needs AVX-512. |

Together, a frame costs a door 20 to 21 µs against 25. The run failed the checker at e555d1c with a p99 of 705 ms, and then passed twice, with 610 and 600. The core changed meanwhile too.

Of those 20 µs, reading and writing sockets take 4.2, sleeping in epoll 2.9, signatures 5.2, TLS 2.8 and hashing 0.8. The floor is about 12, and the gap is mostly in waking and in small batches.

| Not built | Why |
|---|---|
| Our own TLS record layer after the handshake | By the heap's profile it would save over half of a connection's memory, since `crypto/tls` keeps 3 kB of handshake buffers, and by the CPU profile about 1 µs. It would make a protocol ours to get right. |
| Resting between polls | [Tried before](reading-first.md): it makes stamps late. |
| Smaller receipts | All of the outlets' writes are 4% of a door. |

## Signatures without IFMA

The [lanes](vector-verifier.md) got a second machine, for AVX2 (24b7a1f). It keeps the same five limbs, and splits each in two only inside a product. So the curve's formulas, their bounds and all the Go are shared, and the same tests run on both.
By count a product takes about 230 instructions with Karatsuba's method and 250 without. Fused multiplies of doubles would take about 180, but need the rounding mode changed, so I did not build that.

The chain of 250 doublings costs about 125 µs there, so batches of under 24 stay with the library. [The page of earlier figures](figures-of-earlier-commits.md#signatures) has the times. I had guessed a gain of three, and got 1.3 to 2.

- **A comb for operators' keys did not pay.** In AVX2 lanes it took 31 µs against 34, since seven lanes idle through the square root. On the library's points (5047113) it took 30 to 36 against 32 to 47, for 82 kB a key that a real operator would not have in its cache. Removed.
- **Format 1 had cost 0.3 cores more than on 5c5849b.** I did not trace that. It now [costs less](figures-of-earlier-commits.md#with-bundles), and signatures explain 0.7 cores of the difference.

## A door's link

On 21 machines, doors ended their links every second while a core or a tunnel was slow, and so dropped all their clients. The desk gave up to 64 MiB of credit, and the link ended at a backlog of 32.
A door's credit now also ends 32 MiB past what it has written (55174ea). Making the hand-over wait instead would have kept frames from the lease, which must answer them within a second.

## A million a second: missed

The desk's window now follows `memory` up to 16 GiB. But no run here carried 1,000,000 tx/s of merged sessions, and none of these was checked.

| Operator | Result |
|---|---|
| 8 cores with IFMA, and the lab on 8 | It held 400,000, and calls were refused at 700,000, with generators up to 0.6 s late. It used 3.6 cores then: 0.7 for checks and the hand-over, and 0.6 to touch new memory. |
| 14 cores without IFMA, and the lab on 18 | The one generator that I read saw no refusal up to 800,000 in one run, and up to 600,000 in another. A third reached my time limit after only 8 s of load, and I do not know why. |

Next I would split the hand-over, which is serial for each door. It was 30% busy near the peak of 21 machines.

## Interfaces

Five operators (`localnet --tick 10ms`) and `test/timings` shared 16 busy cores. These are two runs.

| Case | `timings` | p50, ms | Calls a second |
|---|---|---|---|
| `POST`, one call | `post --calls 1` | 19, 20 | |
| `POST`, 1,000 calls | `post --calls 1000` | 401, and 80 after 0bdc65c | |
| `Stream`, one call at a time | `stream` | 10, 10 | |
| 1,000 at a time | `stream --calls 1000` | 10, 11 | |
| Single calls, flat out | `stream --open 6000` | 17, 17 | 197,000; 202,000 |
| Thousands, flat out | `stream --calls 1000 --open 8 --accounts 64` | 18, 21 | 369,000; 304,000 |
| A lookup among a million | `lookup` | 0.8, 0.6 | |
| 16 callers | `lookup --callers 16` | 2.7, 2.4 | 5,000; 5,700 |

The worst gap was the large `POST`, which hashed the whole proof again for each call. Its answer still repeats the certificate in every receipt.

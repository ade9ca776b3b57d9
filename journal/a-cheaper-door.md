# A cheaper door

**Problem.** From a client's socket to the replica and back, an operator spent over half of its processor time: about 25 µs a frame, against a floor of about 12. On Zen 3, signatures alone were 44% of an operator.

**Result.** These figures include our own TLS records, which were [then removed](own-tls-records.md#why-it-was-removed). Add about 1.2 µs to a frame. A door on two cores costs a fifth less with AVX-512 IFMA, and an eighth less without. On eight cores with IFMA no gain was shown. A frame still costs about twice the floor, with the desk.

## Method

`go run ./test/ingress` needs three cores. A real door is linked to a real desk, whose backend only lists. Each client has its own TLS connection, and frames have the shape of the crowd's at 400,000 tx/s: 43% are single calls, and the mean has 2.1 signatures. One in 21 gets a receipt. A run fails unless every measured frame is listed once, in its client's order.

The machine was a Zen 5 that others kept full, and equal runs differ by up to a tenth. The door had two cores, which it shared with the desk. Builds ran in turn, three times. No figure here is from a quiet machine, or from `tidelab solo`, whose one run collapsed with its generator 3 s late.

| µs a frame at the door, at 25,000 a second from 4,240 clients | 799a5473 | c66e8ff5 |
|---|---|---|
| With IFMA | 30.2, 29.9, 31.3 | 24.6, 23.7, 24.1 |
| Without AVX-512 | 39.0, 35.9, 38.1 | 34.4, 32.9, 32.2 |
| From the schedule to the lane with IFMA, median ms | 8.2, 8.5, 8.9 | 10.6, 10.5, 10.4 |
| The same without | 12.5, 11.3, 12.9 | 14.9, 13.8, 13.5 |

## Each change

Each row adds to the one above, at 50,000 frames a second from 12,240 clients, with IFMA. The parts are from the three runs' profiles together.

| Change | Door, µs a frame | Poller | Signatures | Outlets |
|---|---|---|---|---|
| None | 22.5, 23.5, 22.5 | 9.5 | 7.9 | 1.6 |
| [Tallies](when-tallies-are-sent.md), batches in the order of reading, and one buffer for the link's bodies (7a55a525) | 21.6, 22.8, 21.0 | 9.4 | 7.6 | 1.3 |
| Batches gather until the half tick (5b108477) | 21.3, 23.0, 22.0 | 9.6 | 7.3 | 1.3 |
| A poller for each loop, which pauses (59766c49) | 21.8, 22.1, 21.3 | 9.4 | 7.2 | 1.3 |
| [Our own TLS records](own-tls-records.md) (708b9cf6) | 18.4, 20.4, 20.4 | 7.7 | 7.4 | 1.5 |

Only the last row is clear of the noise. The link's buffer cut the core's garbage from 1,710 to 1,090 bytes a frame. The core now allocates a body once, as the pool keeps it. Inside a door it is still copied to a tray and then to a batch, for about 0.1 µs each.

### Signatures

The variants ran in turn in one process, 150 times each. These are three runs' medians, in µs a frame.

| Batch | IFMA | AVX2 |
|---|---|---|
| 330 frames, which was the most | 6.5, 6.9, 6.6 | 14.9, 16.2, 16.8 |
| 630 frames, the mean at 400,000 tx/s now (f27e31f6) | 5.8, 6.2, 5.9 | 12.9, 14.2, 14.8 |
| And a cache of decoded keys (048d939d) | 5.6, 6.0, 5.8 | 12.1, 13.3, 14.0 |

SHA-512 in four lanes of AVX2 (c66e8ff5) then cut the preparation from 14% of a check to 6%, in one profile of each. Together that is about a quarter without AVX-512. [The cache had been removed](vector-verifier.md#wrong-guesses) for gaining nothing with IFMA, where it gains 2%.

A larger batch takes longer to gather and to check. By count that adds about 8 ms at the door on Zen 3, and peers' segments wait for it too. Gathering for a whole tick would have added as much again, so I did not.

### The pollers

One goroutine made every pass and waited for its helpers, which was a serial stage. Now each loop has its own epoll. That removes the stage, and **saves nothing**.

With four pollers on eight cores and a sender that could not keep up with 90,000 frames a second, three runs gave 20.0 to 20.8 µs for each frame scheduled, against 17.7 to 18.5 before all these changes. The new door took about a tenth more of the frames, so the two cost about the same for each frame read. So at that size the pollers' waking used up the other gains. A longer pause would win it back with later stamps, which I would not pay.

Without the pause of 0.2 ms, the pollers slept twice as often, and the sender fell 3.4 s behind in place of 0.9, since whoever delivers a packet pays for the waking. [It had been removed once](reading-first.md), when there was one poller to wake.

## What stands in the way

At 50,000 frames a second, a frame costs a door about 20 µs:

| Part | µs | What would cut it |
|---|---|---|
| Signatures | 7 | [One for each bundle](delegated-keys.md). Over half is in the multiplier's own loops. |
| The kernel: reading, acknowledging, epoll and writing | 6.5 | Nothing that I found. A light client's packet needs its acknowledgement, and by the profile makers' are mostly delayed already. |
| Decrypting and parsing, mostly cache misses | 2.5 | Prefetching a cold stream during its read might save 0.3. Not tried. |
| Hashing, batches, the link and the rest | 4 | The profile is flat. |

Handing batches to the desk is still serial for each door. On 21 Zen 3 machines at 400,000 tx/s it took 0.24 cores, so one door would be 50% busy at 1,000,000. A third is admission, and a third is copying and drafting, which could move to the checkers. Over a link the same goroutine also decrypts, and takes about 4 µs a frame, so 1,000,000 needs at least two separate doors.

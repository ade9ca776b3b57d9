# A million a second on one operator

**Question.** Does one real operator carry the crowd at 1,000,000 tx/s on 16 cores, healthy and with five faulty, and 400,000 within 4.3 cores and 4 GiB?

**Answer.** Healthy, it carries 1,000,000 with almost nothing to spare. With five faulty it does not: the order is full, and 700,000 is the most that passed. 400,000 fits the memory, but takes 5.7 cores.

[Later figures](indexing-what-is-ripe.md#one-machine) are much the same.

## Method

Every run is [`tidelab solo --scripted`](scripted-solo.md), with the checker and the audit. The machine was a 32-core Zen 3, which has **no AVX-512**. No quiet machine with IFMA was to be had. The lab had the cores that the operator did not.

The first row is `workloads/million.json` as it stands, which holds the rate for 15 s. The others shorten it to 3 s at 15% of the rate, 3 s at 40%, and 4 to 6 s at the rate. Two doors serve 20,000 retail clients, and the built-in door 12,000. Faults begin in the third second, and liars use a window of 200 ms. Each figure is from one run.

## Results

| Load | Doors | Build | Refused | p99, ms | Cores | Order | Voter | GiB |
|---|---|---|---|---|---|---|---|---|
| **1,000,000 for 15 s** | 2 | C | None | **940** | 13.6 | 94% | 65% | 8.6 |
| 1,000,000 | Built in | C | None | 700 | 12.7 | 88% | 59% | 6.8 |
| 1,000,000 | 2 | A | None | 784 | 14.0 | 94% | 70% | 7.1 |
| 1,000,000, while the host took 12% | Built in | B | From 0.4 s on | | 12.0 | | | |
| 1,000,000, five dead, while it took 10% | Built in | B | From 3 s on | | 12.6 | 100% | 64% | 6.8 |
| 1,000,000, five reversing | Built in | B | From 4.9 s on | | 12.6 | 100% | 54% | 6.8 |
| 1,000,000, five scattering | Built in | B | From 5 s on | | 12.4 | 100% | 48% | 6.8 |
| 700,000, five dead | Built in | C | None | **1,708** | 10.9 | 90% | 45% | 4.8 |
| 700,000, five reversing | Built in | C | None | 891 | 10.5 | 87% | 43% | 6.5 |
| 700,000, five scattering | 2 | A | None | 909 | 11.6 | 92% | 48% | 7.0 |
| 400,000 on 8 cores | Built in | B | None | 608 | 5.7 | 35% | 27% | 2.9 |
| The same, three runs | 2 | C | None | 610, 606, 639 | 6.4, 6.3, 7.0 | 38 to 50% | 27 to 42% | 2.8 |

A is 48bec8d1. B is a8b79d6d with the changes up to 96fd6bba. C is a32f6c5c with 477a92a8, and has the new governor. At 0244055b, 400,000 took 6.4 cores, and 1,000,000 took 13.8 and fell behind.

I did not trace the p99 with five dead at 700,000. Its median was 766 ms, and the host took 3%. With IFMA, on a Zen 4 that other work kept full, 400,000 passed through two doors on seven cores. It took 6.0, with a p99 of 788 ms.

## A door that shed at 160,000

Through two doors on eight cores, four runs of four shed load at 160,000 tx/s, with half the cores idle. Frames waited 200 ms at the doors. One planted forgery makes most streams unproven, and those get half of a door's checkers, which was one of three. That one was full.

The half is now rounded up (477a92a8), and three runs of three passed. The governor changed between those runs too, so the cure was not timed by itself. A door on up to three cores still has one such checker.

## What stands in the way

- **The order**, which is serial. A unit takes it 3.4 µs when all are healthy, and 4.4 to 4.6 with five faulty. The budget is 3.8.
- **Signatures** are over a third of the operator without IFMA. [Little is left to save](sums-and-batches.md) in today's format.
- **No slack.** At 13 of 16 cores, a host that takes an eighth is enough to start an overload.

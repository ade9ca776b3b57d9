# A refill took nearly twice `memory`

| | |
|---|---|
| Found by | A model tester of operators' tools, in 3 runs of 3. |
| How it showed | After 520,000 bundles, an operator with 256 MiB refilled an empty disk, and peaked at 485 MiB. With the fix it took 187. |
| Cause | Copies of reports ran one for each core. Each held a bundle of 8 MiB, its decoded blocks, and as many runs as its sender chose to remember. Backfill's 96 hearings and 160 requests, and the bucket's cache, were fixed too. |
| Fix | A refill has a quarter of `memory`. Copies share that equally, and their number follows from it. A reader weighs what it holds before each frame, and ends the copy when its share is full, keeping what is proved. One copy at a time may take a further quarter to reach its first certificate. A sender forgets its runs at half of its own share. Backfill counts its answers, asked for or waiting, against the same quarter. A follower's copy and the bucket's cache go by the memory too. |
| Tests | `TestACopyStaysInItsRoomThoughItsSenderForgetsNothing` held 34 MB in a room of 8 MiB without the fix. `TestBackfillHoldsNoMoreAnswersThanFitInItsMemory` fails without it too. `TestAnOperatorWithLittleMemoryGetsAllReportsFromLargerPeers` shows that copies which end early still bring all. |

## Cost

One of five operators refilled 480,000 bundles, on 0.7.0 and on the new code in turn. Its four cores were shared with its peers and with other work, so the times are rough.

| `memory` | Code | Seconds until ready | Peak, MiB |
|---|---|---|---|
| 256 MiB | 0.7.0 | 6.3, 6.0, 6.6 | 370, 384, 355 |
| 256 MiB | New | 5.3, 5.4, 7.6 | 154, 175, 154 |
| 4 GiB | 0.7.0 | 5.2, 4.6, 5.6 | 870, 1,120, 867 |
| 4 GiB | New | 3.3, 8.0, 4.9 | 999, 925, 766 |

With 4 GiB and eight cores, four copies now run at once in place of eight. That was not timed. An operator that could not hold the reports between two certificates in a quarter of its memory [stayed `fetching`](bug-reports-without-certificates-never-fit.md).

## What was rejected

- **Telling the sender when to forget.** 0.7.0 refuses a longer request, and a liar would not listen.
- **One pool from which copies take what they need.** Under a heavy history all would end early together, and each request costs a peer seconds of reading.

## What is left

The parcel that mends a bucket still has a fixed 32 MiB.

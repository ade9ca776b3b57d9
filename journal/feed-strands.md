# Reading the feed from far away

**Problem.** Readers fell about a minute behind in a two-minute burst. At 400,000 calls a second the feed is 68 MB/s, so 17 MB are in flight over 250 ms, and 43 MB at 1,000,000.
One connection has about 3 MB with Linux's usual buffers, and delivers nothing for a round trip after each loss. At 0.01% there are five losses a second.
A reader's machine is not ours to tune. The aim: within 1 s of the head.

**Choice.** The reader splits the feed into [strands](../docs/wire-format.md), one for each 8 ms of the round trip, once 256 KiB come in one round trip. Each then has at most 1.4 MB in flight.

- Strides go by position, so strands need nothing in common at the node, may use different doors, and share its cache of pages with other readers.
- A stride has whole units. Cutting at the position would send a bundle of 1,024 calls two or three times. Replays on one connection use the same strides.
- Strides are short, at 768 positions, so that every strand sends in each round trip and keeps its window.
- The reader reads only the strand whose turn it is. The rest waits in the kernel, so there is no queue to bound.
- All strands go to one node. Several would need the reader's judgement of slow nodes to be written again.

Two more things held readers back. One that trailed by 131,072 positions, a third of a second of a burst, counted as reading the past, and had 1/32 of the cores in an overload. That now begins at 2 million.
And a reader left each node before TCP had reached its speed. It now waits 12 round trips, for as long as bytes come.

A stream of pages over HTTP would have needed no change to the door, but a second way to follow. It was not built.

## Measurements

`BenchmarkLiveFeed` runs a real door, desk, archive and reader over a **modelled** link: 250 ms, slow start, a window of 3 MiB, and a round trip's stall at each loss. Its window does not shrink at a loss, which is BBR's way.
The machine's kernel could not delay packets, so no real TCP has been tried. Blocks come at 150,000 calls a second, and then in a burst of 15 s. One run each.

| Build | Burst, as far as the machine could make it | Age of pages in the burst: median | Worst |
|---|---|---|---|
| 799a5473, on two cores | About 380,000 | 19 s | 25 s |
| Strands (0e1f0e5c), on the same two | About 280,000 | 0.38 s | 0.73 s |
| Strands, on ten cores | 398,000 | 0.25 s | 0.45 s |
| The same | 612,000 | 0.37 s | 0.83 s |
| The same | 710,000 | 0.37 s | 1.06 s |

The least possible is 0.125 s, and 0.375 s behind a loss. A new reader is up to 5 s behind at first, and current after 7 s. The benchmark's one goroutine could not make 1,000,000.

**A wrong guess:** that the reader could decide to split at the end of each window in which it judges a node. It had left the node by then. It now looks once a round trip.

## When the reader's own line is the limit

Strands make such a reader [far slower](disks-and-strands-under-faults.md#strands-on-a-narrow-line), until their number went by the line: see below. With payloads of 4,000 bytes, a modelled line was 90% busy, and 6% of it reached the handler.
A stride is then 3 MB, and the awaited one has a fifteenth of the line. The rest goes to later strides. The reader takes the node for slow, leaves it, drops those, and does the same at the next node.

**Tried, and not taken: a trial (b39c6ab1).** The reader measured one connection for 12 round trips before it split. While behind, it kept strands only if they delivered a quarter more in order. Otherwise it read on one connection for a minute, doubling.
This is the share of the line that reached the handler in 45 s, from 120 ms away, on two cores of a very busy machine. 0.6.0's `follow.go` was built into today's client, and ran three times beside the trial.

| Payload, line | 0.6.0's reader | Strands (one run) | With the trial |
|---|---|---|---|
| 200 bytes, 4 MB/s | 58 to 61% | 71% | 71 to 76% |
| 200 bytes, 10 MB/s | 43 to 47% | | 55 to 60% |
| 4,000 bytes, 4 MB/s | 56 to 63% | 6% | 74 to 75% |
| 4,000 bytes, 10 MB/s | 44 to 47% | | 59 to 63% |

Today's reader held to one connection delivered 0 to 10 points more than with the trial, in one run of each row.

**It cost the wide line its gain in one run of three.** In `BenchmarkLiveFeed` the worst age was 0.95, 0.88 and 13.4 s, against 0.88, 0.79 and 1.05 s without the trial. The machine made only 96,000 to 139,000 calls a second.
The bad run was not traced. Probably starved processors failed the trial, and the reader then had one connection for the rest of the run. A node that is slow on purpose could do the same.

**Chosen: no more strands than the line can fill (beb5a166).** The harm is not in what is read ahead, but in how long one round of strides takes, since the reader judges a node by each wait. So it takes as many strands as
it has seen strides come in three round trips. That needs no trial and no verdict on who is slow, and a narrow line with large payloads keeps its one connection. The count rises when it can double, and halves after a page that came too slowly.

`BenchmarkNarrowLine` is the same set-up as above. These are single runs, all ten at once on three cores.

| Payload, line | 0.6.0's reader, from above | Strands by the round trip | Strands by the line |
|---|---|---|---|
| 200 bytes, 4 MB/s | 58 to 61% | 71% | 75% |
| 200 bytes, 10 MB/s | 43 to 47% | 80% | 78% |
| 1,000 bytes, 10 MB/s | | 58% | 69% |
| 4,000 bytes, 4 MB/s | 56 to 63% | 32% | 86% |
| 4,000 bytes, 10 MB/s | 44 to 47% | 46% | 78% |

The wide line keeps its gain. In `BenchmarkLiveFeed` at 300,000 calls a second, the worst age was 0.58 to 0.64 s, against 0.55 to 0.77, in three alternate runs.
A new reader was current 3 s later, as it split twice. It now splits only once its one connection has reached its speed (0470d584), and was then current after 8 s, against 7 to 8, with a worst age of 0.50 s in two runs.

Credit in bytes was not built. It would let the count stay fixed, but needs a new frame through the door and its link, and a message to each strand several times a round trip.

## Replaying

Pages were verified side by side already. The node was the limit: it rebuilt two pages at a time, and now takes [its spare cores](spare-cores.md). Three alternate runs of each, in calls a second:

| Set-up | 799a5473 | Now |
|---|---|---|
| A reader with 8 cores of its own, without IFMA, in bundles of four, from a real operator | 1.29 to 1.33 million | 1.92 to 2.00 million |
| `BenchmarkReplay`: reader and node share 8 cores of a busy Zen 5 | 0.95 to 0.98 million | 1.51 to 2.15 million |
| The same with `-warm`, where the node does nearly nothing | 1.18 to 2.46 million | 1.97 to 2.40 million |

**The aim of 2,500,000 is missed.** The reader's cores are full: a call takes 3.7 µs without IFMA, and 1.9 to 2.3 on the Zen 5, from 4.5 and 2.4. Two thirds of that is signatures.
A reader allocates about 320 bytes a call, which are the page that its handler may keep.

Pages that wait for a core now have their signatures checked together, and 8 pages for each core are read ahead. With `-warm` on 8 cores of a busy Zen 4, three alternate runs gave 1.56, 1.97 and 2.27 million before, and 2.03, 2.23 and 2.76 after.
Checking together with 4 pages for each core gave 1.76, 1.86 and 2.34. So the aim is met only on a quiet machine with IFMA.

A follower with 7 cores replayed 1.25 million calls a second into a folder in memory, from 1.03, in one run each. The one goroutine that stores is its limit, and half of that hashes the tree again.

The TypeScript and Python clients take no strands. They verify under 60,000 calls a second.

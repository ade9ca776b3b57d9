# The log and the page cache

> **Replaced** by [Direct writes, and one copy of the newest bodies](direct-writes.md).

## How I knew

On 21 machines at a steady 400,000 tx/s, the share of time spent syncing rose from 33% to 80% within ten seconds, and the lag with it. Nothing else had changed.
The profile put it in `pwrite`, not in `fdatasync`. One operator's disk, written in synced pieces of 2 MiB:

| `dd` | MB/s |
|---|---|
| Through the page cache | 186; 194 |
| The same, dropping each piece from the cache | 966 |
| Direct | 1,200 |

The log writes about 100 MB/s in a burst, so the disk was half used by the mere copy. A virtual machine's memory is backed when it is first touched, and an append-only log touches
new pages all the time. I had met [the same cost in the heap](machine-tuning.md), and not thought of the cache. For two rounds I took this limit for the processors'.

## Options

| Option | |
|---|---|
| Direct writes | Not built. They need aligned pieces, so each small sync would rewrite its last block, and every recent read would go to the disk. |
| Drop each piece at once | Not built. A reader a few seconds behind would go to the disk. |
| **Drop what is over 512 MiB old** | Kept (991fece). |

## Result

21 machines, alternately, 15 s at 400,000 tx/s and then 12 s at 450,000. These are the generators' figures; in four of the runs one or two generators' tables were lost.

| | p50 at 400,000, ms | p99 | At 450,000 | Time spent syncing |
|---|---|---|---|---|
| Before | 603; 572; 628 | 905; 1,110; 1,148 | Refusals in all three | 77-80% |
| After | 520; 508; 506 | 660; 798; 703 | None refused; p99 838, 966, 828 | 41-43% |

At 150,000 tx/s nothing changed beyond noise.

`BenchmarkLongLog` on a fresh virtual machine, alternately, shows that the gain is only in memory never touched. A sync took 2.69, 0.74 and 1.00 ms at p50 without eviction, and
0.94, 0.94 and 1.02 with it: only the first run, on new memory, was slow. So the gain ends once a machine's cache has filled, which takes about five minutes of a burst here.
I expect none on bare metal.
The price is that positions older than about 14 s of usual load are first read from the disk.

[Direct writes](direct-writes.md) have since replaced most of this.

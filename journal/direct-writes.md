# Direct writes, and one copy of the newest bodies

**Problem.** The log wrote 100 MB/s through the page cache, and kept 512 MiB there. The archive kept another copy of the newest bodies, which was an eighth of all that an operator allocated. On a cloud machine each of those pages costs 3.4 s a GiB the first time, and the log paid that inside the sync that votes wait for. [An earlier entry](page-cache.md) had set direct writes aside, since they need whole sectors and leave recent reads to the disk.

## The log

The log's buffers are now a ring of 1 MiB chunks, of a sixteenth of `memory`. A sync writes from them directly, and they then serve readers until they come round again. A long record takes its place under the lock, and is copied and summed outside it.

| A way to end a write inside a sector | Verdict |
|---|---|
| Fill it with zeros, and write it again next time | Not built. A file's size would no longer be its end, and a reader could cache a sector that is about to change. |
| Write both ends through the cache | Kept for groups under 64 KiB, and for the start of the next long one. It is one more trip to the disk. |
| **Add a record that fills the sector** | Kept for longer groups. It is the record of marks with zeros after it, which 0.6.0 reads. It costs 2 KiB a sync, or half a percent in a burst. |

These are medians of 150 writes with their syncs, in ms, taken in turns on a busy disk with ext4 and no journal.

| Group | Through the cache | Direct, with cached ends | Direct, padded | Padded, in a file sized ahead |
|---|---|---|---|---|
| 128 KiB | 2.2 | 2.5 | 1.9 | 1.1 |
| 400 KiB | 2.4 | 2.5 | 1.4 | 1.1 |
| 1,200 KiB | 2.0 | 2.0 | 1.7 | 1.6 |

I expected direct writes alone to shorten a sync. They did not until the ends went too. Sizing files ahead would gain a little more, and was left: the checks for a cut or replaced file rest on its size.

A file system that refuses direct writes gets the same bytes through the cache, of which the log keeps 64 MiB. The reserve is written directly too. It had put 30 MB/s through the cache in an operator's first minute.

## The archive

A recent page keeps its entries, its tree and 24 bytes for each unit, none of them pointers. A reader that wants bodies gets them from the log, and their checksums are tested. Receipts need none.

## Result

`tidelab solo` played the crowd's 400,000 tx/s from a generator that signs ahead, with one feed reader, unchecked. The machine was a quiet Zen 3, and the operator had 12 cores. 799a5473 ran alternately with itself plus this entry's changes, [the seal's](hashing-beside-the-seal.md) and [the heap's](touching-memory.md#touching-only-what-the-heap-will-reach), three times each.

| | Before | After |
|---|---|---|
| The sync's cores | 0.07, 0.11, 0.10 | 0.05, 0.04, 0.05 |
| Time spent syncing | 24, 25, 25% | 19, 19, 18% |
| The Store stage is busy | 10, 10, 10% | 8, 8, 8% |
| Cores for the feed's reader and for admission's look at the feed | 0.07, 0.09, 0.09 | 0.20, 0.21, 0.20 |

**On a machine with warm memory, that is no gain in processor time.** The copy moved from the Store stage to those who read bodies, and admission reads them all. They have since been made to fetch 32 units at a time, which was not timed alone. Reading a cold body for its checksum takes 250 ns with prefetching, and 280 with plain loads ahead, against 60 in the cache. What is gained is 512 MiB that is never touched, less for the collector to follow, and shorter syncs.

The price is that a restart reads its last seconds from the disk, and not from the cache. So does a reader over three seconds behind a burst. Among five at 150,000, an operator was in step 2.3, 1.3 and 1.7 s after its restart, against 2.3, 0.9 and 1.8 s with the cache. Those times are by the feed's size in its log. Scanning 470 MiB took 1.4 and 0.6 s from the disk, and 0.5 and 0.6 s from the cache. A restart in a burst reads about that much.

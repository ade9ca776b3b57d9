# One log, plain appends, and telling damage from a torn tail

A transaction waits for three syncs, so the cost of one matters. All runs were on a shared machine
(load 20 to 37 on 32 cores), on ext4 without a journal.

## Zeros ahead of the log

A sync that grows a file must also write its size. I expected that to dominate when 21 logs share a
disk, and built the usual cure: after a small group that grows the file, write 512 KiB of zeros for later
groups to overwrite (commit 48094c3, removed in the next commit to the package). `BenchmarkSync`, 300 syncs a second a
log, two runs each, alternately, in ms:

| Logs x group | Plain p50 | Zeros p50 | Plain p99 | Zeros p99 |
|---|---|---|---|---|
| 1 x 4 KiB | 0.74, 0.76 | 0.52, 0.47 | 1.3, 2.8 | 1.4, 2.4 |
| 1 x 32 KiB | 0.67, 0.69 | 0.57, 0.48 | 1.1, 2.8 | 3.6, 2.9 |
| 21 x 4 KiB | 1.18, 1.34 | 0.86, 0.84 | 2.8, 2.9 | 2.1, 2.5 |
| 21 x 24 KiB | 1.30, 1.35 | 0.97, 0.79 | 2.6, 2.7 | 3.2, 4.5 |
| 1 x 400 KiB (no zeros in either: the noise) | 1.29, 1.36 | 1.65, 1.35 | 2.9, 2.4 | 6.3, 4.6 |

My guess was wrong. Zeros save up to 0.6 ms at the median and nothing clear at p99, and double the bytes
on disks that may be capped by bytes. Plain appends stayed. A file system with a journal may answer
differently; none was at hand.

## Damage or a torn tail

The first must be reported and the second cut, and both look like a bad checksum. The options:

| Evidence that bytes were synced | Cost | Blind to |
|---|---|---|
| Any intact record after them | none | It is wrong: unsynced sectors land out of order, so a plain power cut would be called damage. |
| A second, synced write of the end | twice the syncs | nothing |
| Each record tells how far the log was synced | 3 bytes a record | the last group, and a file cut short |
| An unsynced file with the end | one cached write a sync | whatever a power cut makes it forget |

The log uses the last two together. What both miss needs a power cut and damage at once, and looks like an
old disk, which rejoining must survive anyway.

The test that flips every synced byte found three mistakes in the first version: a damaged header of the
newest file passed for a file that was never written, and the file was deleted; a damaged mark silently gave
way to an older one; and an empty record's address equalled the log's end, so a scan from there saw it again.

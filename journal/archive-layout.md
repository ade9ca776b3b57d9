# An archive of ten bytes a transaction

The disk gives about 200 MB/s and bodies alone take 92 at the peak, so the feed cannot store them again,
nor an 88-byte entry for each. The archive stores a body's address, and recomputes the ID and reference from
the body. That is also the check: a read that does not hash up to the certified root is not served. The
price is reading bodies even when only entries are wanted: replay runs at 540,000 tx/s on one reader.
All runs were on a shared machine.

## How much to rehash for one lookup

A proof is stored for each group of positions, as an edit of the previous group's. `BenchmarkLongLog` with
1.5 million entries (so most certificates were already checked), one run each:

| Group | Bytes a transaction | Append, ns | Lookup, ms |
|---|---|---|---|
| 16 | 12.9 | 155 | 0.14 |
| **64** | 9.7 | 108 | 0.20 |
| 256 | 9.0 | 78 | 0.46 |
| 1,024 | 8.8 | 71 | 1.14 |

Below 64 the bytes grow faster than the time falls. In a log of 20 million a lookup takes 0.76 ms; in a
profile at 3 million, checking the certificate's signatures was the largest part.

## The index by ID

An ID starts with its expiry, and an entry's expiry is within about 30 s of its time. So tables sealed in the
order of the log are nearly sorted already, and never need merging. A general store would merge them: the
background study measured Pebble at 7 µs an insert, against 0.11 µs for all of Append here. The tables are
records of the same log, so no index can be saved ahead of its data, and pruning deletes both at once.
The price is that a lookup probes every table of a 30 s stretch: a miss takes 0.08 ms at 150,000 tx/s when
expiries are spread over the whole range.

Two mistakes, both found by rereading and not by a run. A table first had one range of expiries. During backfill a
table mixes new entries with far older ones, so a lookup of anything between would have read every such table;
now it has up to four ranges. And listing holes walked every table, on each tick of catch-up.

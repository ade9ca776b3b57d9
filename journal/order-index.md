# The order's index

> **Partly replaced** by [A flat order](a-flat-order.md). The grouping by stamps remains, on other storage.

**Problem.** The study took 3 to 4 us a transaction with 32-bit stamps and nothing ever freed. An operator has 7 to 15 us
for everything, and the real rule needs 62-bit stamps, ties and snapshots.

All times are from a shared machine (Zen 4, load average 10 to 40), where one kernel's time varied by 2x from minute to
minute. Counts of tiles do not vary, and most choices were made on those.

| Step | Evidence | Kept |
|---|---|---|
| Store a client frame as one entry | 400,000 tx/s: 3.9 us singly, 0.56 in frames of 1-10, 0.23 to 0.31 in frames of 1-100 | yes |
| The index is only a filter, checked against exact stamps | Removal is one bit; wild stamps need no special case | yes |
| Huge pages, prefetching, and stamps written in batches | Frames of 1-10: 1.7 to 1.0 us | yes |
| 16-bit leaves | 14.6 to 8.9 ns a tile | yes |
| Start a new leaf at a 10 ms gap between entries | Healthy: 75 to 42 tiles | yes |
| Split on the (f+1)-th widest lane, but look for gaps in the widest | Five scrambling liars and 1% loss: 465 to 376 tiles; healthy unchanged | yes |
| Split on that lane always; or only when the widest is 3x wider | Healthy: 43 to 55 tiles; to 52 | no |
| Start a new inner tile at such a gap too | 40 to 43 tiles against 42, and more rebuilding | no |
| Cut an outage out of each lane's scale (`dd3de20`) | A backlog of a million across a day's outage: 29.0 to 27.5 tiles, the same time | no |
| Share the searches of suspects too, in rounds (`3ba4548`) | Skew, five silent: 899 to 1,622 tiles, no less wall time | no |
| Rebuild after 120 tiles for each entry, not 250 | Medians of three, side by side. Five scrambling liars at 400,000 tx/s: 168 to 123 tiles, 9.6 to 9.3 us. With loss: 390 to 331 tiles, the same time. Five silent: 6.7 to 6.2 us | yes |
| After 50 (`46d84fc`) | Those cases: 90 tiles and 8.9 us; 256 tiles and 11% less time; but 6.9 us, and silent lanes are the commoner fault | no |
| Prefetch the tiles that a scan has matched | 10 to 30% slower in those three scenarios | no |
| Check a suspect exactly as it is found | Broken frames 7 to 13% faster, skew and scrambling 7 to 18% slower, one run each | no |

**Frames needed no change to the rule or to `Report`.** No stamp can lie between two transactions that are a tick apart in every
lane, so the rule can only ever pick the first. The order notices such runs as they are reported, and splits one when a lane breaks
it up. Liars can break up every frame, and then the cost is that of single transactions.

**Wrong guesses.**
- That the compare would be the cost. A loop that only loads the tiles is as slow as any of seven ways of comparing them, once they
  leave the first-level cache (16 ns from the second, 23 from beyond). AVX2 is as fast as AVX-512 on this processor.
- That single transactions could be ordered in 1.5 us. They take 2.6 to 3.7, and the study 3.1 to 3.6 on the same machine. About a third is
  searching, and the rest is spread thin over cache misses in 21 reports, the key, the heap and insertion.
- That workers would divide the wall time. Only about half of the searches are known ahead, and those made early meet more
  blockers and colder caches. Run side by side on this busy machine, three workers were never faster than one
  (skew: 15.8 us against 13.1). They were never measured on a quiet machine, and `3af6ee3` removed them.
- That a search waits for its tiles one by one. Prefetching the next 4 to 16 made every slow scenario slower.

# What the order costs on the crowd's traffic

**Problem.** Reading and ordering kept one goroutine two thirds busy in a burst, and the aim was to halve that. The old benchmarks had no map and no jitter.
`BenchmarkCrowd` has the crowd's makers, retail clients, pulses and map. Its profile put 57% in reading, nearly all of it waiting for memory:
a report went from the run to the ledger's slot, the order's slot, its entry, its row and the index.

**Roofline.** A transaction of the crowd brings 6.6 reports. With three cache lines for each, and about 16 more for the index, keys and tables, that is 36 lines.
Independent loads from a 16 MB table took 6 ns each on the same machine, so memory alone is 0.2 µs. Sealing hashes four blocks of SHA-256, which is 0.23 of its 0.53 µs,
and the library's padding and copying are 0.12 more.

Times are µs of processor a transaction, medians of three, all builds side by side on a shared 32-core Zen 5 machine with a load average of 100 to 150.
Runs there differ by a tenth or more. Each row includes those above.

| Change | Healthy | Five who scramble |
|---|---|---|
| Before | 2.10 | 12.0 |
| Read in batches. A run's note holds names for its transactions that outlive their slots, so no later lane looks at them (`0310598`) | 1.79 | 10.6 |
| Roots in a sorted array, from whose middle nothing is taken; [doubted lanes](broken-frames.md) (`d832d15`) | 1.57 | 6.5 |
| A slot and its entry in one cache line; each reference hashed once (`f6a6b28`) | 1.37 | 6.3 |
| Fill the index by leaves, give each site its own inner tiles, and load one line of a run in place of two (`b4de6d3`, `0d28449`) | 1.27 | 5.8 |
| Rebuild sooner while lanes are doubted; count breaks (`0d28449`, `7ed9add`) | 1.26 | 4.8 |

That is 0.60 of the time before, and 0.64 in another three runs, so **the aim of half is missed**, and it is six times the memory's floor. What is left is flat: no function has a tenth.
Five dead operators went from 2.1 to 1.35, 0.1% loss from 2.3 to 1.5, and 101 operators from 5.6 to 4.3. Frames of 40 stay at 0.37. Sealing is about as it was.

| Not kept | Evidence |
|---|---|
| No branch on an entry's listings, and one path for frames and singles (not committed) | 1.28 to 1.26 in ten runs each |
| Rebuild the index after 25 or 50 tiles an entry, always | Healthy the same; five dead with loss, 1.6 to 2.2 |
| The ledger's reading on a goroutine of its own | Not built. It is about a third, but it shares the order's cache lines, and would add to the total on a machine that has 8 cores for everything |
| One table for pending and ordered references | Not built. They compare different bytes, and are forgotten at different times |

## Checkpoints

The snapshot waited for each row in turn, sorted by comparison, and mispredicted the length of most varints (`73ff041`). What a checkpoint adds to ordering went from
12 ms to 5 when healthy, 40 to 13 with singles, and 64 to 21 with five who scramble. Moving it to another goroutine would not help that block, whose result holds the hash.

## Memory

A record held 20 bytes of a name, under an index that was a power of two and 39% full. It now holds a 12-byte fingerprint, under an index of any size that is 57% full:
71 bytes a transaction became 51, and 69 became 58 with scattered expiries. Cutting the name itself to 12 bytes would have changed the rule, and a client could grind a pair in 2^48 tries.
The fingerprint is a universal hash under factors that never leave the process, so a wrong answer has a chance of about 2^-79 for each lookup. With 8 bytes an operator would
have had one every few years of a burst.

## Wrong guesses

- That loading ahead in step with the work would hide the misses. It moved them into the prefetch instructions. Touching fewer lines is what paid.
- That `&run.Ledger` loads nothing. The compiler checks the pointer by reading the run's first line, which was a second miss for every report.
- That the list of names could wait to be dropped until it was large. On a quiet network it grew for hours, and the simulator's census caught it.

# Lookups under the hash

## The problem

In [the retail burst](the-retail-burst.md) an operator reads 20 lanes, which is 4.1 million entries a second. On 21 machines with Zen 4 that took 0.65 cores before TLS, or about 160 ns an entry.

| Part | Share |
|---|---|
| Lookups: a bucket, a cell and a run, one after another | 39% |
| SHA-256 of 42 bytes | 18% |
| The triage, over half of it the log's two varints | 14% |
| Reading the message, and its memory | 11% |
| Spelling out what is hashed, and loading runs a second time | 11% |
| The signature | 4% |

**The limit** is about 35 ns. The hash is agreed, and takes 28 ns with the SHA extensions, since each round waits for the one before. The signature adds 6.
The aim was a third of the cost, and that is **missed**: on real machines it fell by 18%.

## What was built

- **A scout.** Three spans of 32 keys are under way, each at another stage. Their work and their prefetches go in six steps between pieces of the hash.
- **Two small kernels.** One compares a bucket's tags with AVX2. The other writes four entries' varints with AVX-512. Each has a portable twin, and the log's bytes are the same.
- **One wait, at the first miss.** A link used to look up everything, wait for its doors, and look again.
- **No lookups far ahead of the doors.** After that wait the link samples 32 entries. If over 1,024 seem to lack, it takes all the rest for lacking. A stage later finds and hashes them in one pass, once at most, so a liar cannot have it repeated.
- **Generations stay open while final blocks trail,** for up to 4 s. A late machine's voter used to load the run of every entry.
- **Runs linger for 3 s past the node's own last final block,** and 6 s at most.
- **A lane's messages are read into used buffers.**

All but the last lean on one promise: a guess counts only once the signed hash has confirmed it, and a run that is not found is fetched. The last leans on `Decode` keeping no part of such a message. The replica's tests and the simulator wipe each one.
No segment of 100 seeds stopped its lookup early, so `lab/sim/small-constants` lowers that threshold. A seeded test covers the path too.

## What each change gained

    go test ./internal/core/lane -run '^$' -bench Guess -benchtime 3000x

That has a million bundles, and segments of 4,120. Its times swung between 57 and 115 ns with the machine's other load. So five builds were copied into one program, and took turns at each segment, on a busy Zen 5.
These are median ns an entry, in three rounds. Each row includes those above it.

| Build | All runs are there | One is late | All are late |
|---|---|---|---|
| Before (b393b370) | 158, 162, 164 | 181, 179, 150 | 223, 173, 150 |
| The scout and the kernels (fb9eeb46) | 116, 121, 122 | 149, 151, 115 | 208, 169, 145 |
| One wait, and no lookups far ahead (8ecf8ced) | 111, 116, 117 | 151, 156, 115 | 102, 82, 72 |
| The scout's work between the pieces too (9c5c2248) | 116, 120, 122 | 146, 144, 114 | 106, 84, 74 |
| Fewer instructions in four loops (2094d7e3) | 110, 115, 117 | 150, 142, 114 | 101, 81, 70 |

Alone, in the quietest runs, the first column went from 109 to 58. `BenchmarkPass` gave 2.4 to 2.5 µs a unit for the links before, and 1.7 to 2.0 with the scout and the one wait.
The used buffers took a message of 16 KiB from 18.5 to 20.0 µs to 13.4 to 15.1, for both ends, and from 17 kB allocated to 0.1.
Short segments gain nothing: `BenchmarkReport` is level, but for whole names, which take a third less.

On the same 21 machines, reading segments took 0.64 cores before and 0.53 at dcec06d6, which lacks the last two rows. The later run ordered 99% and the earlier 88%. The eleven prompt operators took about 113 ns an entry.

Longer generations and shorter lingering were not timed by themselves. By a count, a prompt node holds a fifth fewer runs.

## What failed, and wrong guesses

- **That any prefetch will do.** The first scout used `PREFETCHT1`, as the order did, and was slower than no scout: 154 ns against 133. With `PREFETCHT0` and no other change it took 82.
- **That the processor would do the scout's arithmetic while it waits for the hash.** The fourth row gained nothing. It stays because it is less code.
- **That the size of a span matters.** From 16 to 64 keys, with 8 to 32 prefetches at once, no difference stood out of the noise.
- **That lingering is most of the heap.** Segments hold their runs for 3.6 to 5.9 s anyway, for peers that are behind. To keep less while all peers are prompt would gain nothing with one of them slow or dead, which is when memory counts.

## Not built

| Option | Why not |
|---|---|
| Sixteen segments in the vector hasher | It might halve the hash, but they come 1 ms apart, and every vote would wait for the batch. |
| A small table of recent keys, before the large one | With the same keys in 8 MB of buckets in place of 64, an entry took 75 ns against 80. With small pages the size counts for far more, about 40 ns. The voter would pay one more shared store for each unit, or the links one more stage. |
| A dense copy of each run's first line, found in one step | It would save one or two misses. A torn read would give a true digest a false seat, which no hash tells, and each change of a run would have to reach its copy. |
| Entries of 8 bytes | That is about 170 MB of 2.8 GB, and the ledger would need a second form for stamps that are far apart. |

## What stands in the way

On the prompt machines, 26% is the hash, 17% buckets and 12% runs that have not come in time, 15% reading, and 5% the signature. A burst of prefetches still stalls, probably for the page tables. This machine has no counters to tell.
In about a third of the entries an earlier one waits for a lost packet, so their lookups have no hash to hide under.

TLS and the links' system calls take 0.13 cores more. About half of that is the second copy of each segment, which is sent against loss.

# Old data on spare cores

**Problem.** A refill kept to one of three fixed rates, chosen by thresholds on load. On crowded processors it had 20 MiB/s whatever was free, and
each peer served 24 or 48 MiB/s. An operator that had been away for 30 s needed 51 to 61 s to be ready on four shared cores. [The earlier work](refill-speed.md) reached 65 MB/s.
The aim: 400 MB/s on five spare cores beside 150,000 tx/s, with traders' p99 up by under 10%.

**Choice.** Processors and links are steered apart. [The manual](../internal/store/README.md#room) has the rules.

- Work on old data takes turns of a few milliseconds. Its share is what it used, plus what was idle, less an eighth of the cores. That is measured, so it needs no ramp, and it sees doors and other programs.
- Checking and serving have left the links' goroutines, so one peer can keep several cores busy.
- The old rates are now floors, and rise while they bind and no link has a queue.
- Readers' permits, the bucket's rests and the limits on copies were four mechanisms, and are now one.

Threads of idle priority were not built. Such a thread keeps its Go processor and its locks while the kernel leaves it waiting, so a collection or the archive's lock would wait for it too.

## The limit

A call in a bundle of three needs about ten blocks of SHA-256 and a third of a signature. `BenchmarkPage` on a Zen 5, beside other work, best of three, in ns a call:

| Page | Proof, before | Proof | With signatures, before | With signatures |
|---|---|---|---|---|
| 768 calls, about 3 a bundle | 943 | 700 | 2,300 | 1,970 |
| 4,096 calls, about 3 a bundle | 985 | 572 | 2,167 | 1,713 |
| 4,096 calls, 1 a bundle | 966 | 577 | 4,176 | 3,754 |

The gain is from hashing bundles, names and the tree side by side (bf4276cb). Storing adds 260 ns, under one lock.
So five such cores could take 2.5 million calls a second, or 430 MB/s. Without AVX-512 IFMA a call took about 3 µs in all, which allows 1.7 million.

## An empty disk beside 150,000 tx/s

Five operators, 30 ms apart each way, on a quiet machine of 32 cores without IFMA. One with 8 cores was wiped after 26 s, and fetched 3.8 million positions, in bundles of four with payloads of 89 bytes.
Each peer had 5 cores. There were three runs of each, alternating with the row above. Other parts of the program changed between the rows too.

| Build | Positions a second | Seconds from its start to ready |
|---|---|---|
| 799a5473 | 588,000 to 596,000 | 11.5 to 12.8 |
| Turns, and rates that rise (f94b8c5d) | 609,000 to 675,000 | 8.7 to 9.3 |
| Rates that rise before they refuse, and 16 requests for each peer (0f103dc0) | 971,000 to 1,225,000 | 6.5 to 8.2 |

The first 1.5 s go in raising the rates. After that it took 1.4 to 1.6 million a second, or about 240 MB/s, with 4.5 cores. **So the aim is missed on that processor,** and signatures are two thirds of the cost.
On the Zen 5, in one run with bundles of eight, 20,000 tx/s and its data in memory, it took 2.2 million a second with 3 cores.

Every call was ordered. Traders' p99 for each second was 161 to 170 ms before, and 165 to 187 during the refill: the worst second of each run was 7%, 9% and 12% higher.
That leaves out the two or three seconds of the kill and the join, which had 180 to 280 ms in every build.

## A restart among 21

On 21 machines of 8 Zen 3 cores round the world, at 150,000 tx/s, one operator was away for 5 s (b91f1883, one run). It was in step 2.6 s after its start, had its 1.24 million positions at 11 s, and its reports at 19 s.
Before, those two took 33 s and 20 s more. **The aim of 5 s is missed.** Its machine had 2.3 cores idle before the kill, and 1.2 to 1.7 during the refill, which used about one.
The positions took some 8 processor seconds, three quarters of them for signatures. The reports took about 5, by the process's extra use, and so were not bound by their share alone.
With every idle core, that is over 5 s besides the join. So the aim needs cheaper checks, or more spare cores.
In that run, timers that were 2 ms late also cut the share to its least, whatever was idle. That rule is gone (cd7ed3a2), and the run has not been repeated.

## Other changes

| Change | Gain by itself |
|---|---|
| A draft is synced outside its lock (87cd0951) | `BenchmarkFill`: 254 to 333 MB/s before, and 405 to 431 after, in three alternate runs |
| Condensing reports reads bundles back without proving them again (e8cf4547) | That reading was 51% of a fetcher's profile, and is 16%. The segments' hashes check what it gives. |
| A turn counts its thread's processor time (f94b8c5d) | Five operators on four cores, one away for 30 s: ready in 22 and 25 s, from 36 in one run, beside other work. |
| A copy of reports may have 8 MiB on its way, each core may fetch one, and it may be as short as 64 blocks | Not timed by itself. They matter on long links among 21. |

## Wrong guesses

- That the rate could rise whenever it had refused a request. A refused peer pauses and shrinks its window, so refusals were rare, and the rate stayed near its floor. It now rises once half of its allowance is used.
- That a turn's length is its cost. On a full machine most of it is spent waiting for a core or the disk, and the rest after it was as much too long.

## What remains

- Reports wait until the feed is whole. They took 2 to 2.7 s of the times above, and cost more among 21. [Later changes](disks-and-strands-under-faults.md#the-cost-of-reports) made them cheaper.
- Nothing here ran through a link that the refill could fill. While most links have queues the floors still apply, as they did before.
- Work of idle priority that is not also niced looks busy, so a refill beside it keeps to an eighth of the cores.

# A door's check costs less, and its arithmetic is near its limit

**Problem.** In [the retail burst](the-retail-burst.md) a door's checkers and the desk took 38% of an operator on 21 Zen 4 machines: signatures 22%, the rest of the check 6%, handing over and judging 6.5%, and the desk's reading of the feed 2.5%. The aim was half.

**Result.** The aim was missed: on the 21 machines this path costs 8% less. On one machine a signature costs 14% less with AVX-512, and 10% less without. Over half of a signature is multiplications that no method here avoids.

## Method

The machine was a shared Zen 5, on which one program's time moved by half from minute to minute. So the old and the new verifier were linked into one program, and took the same batches in random turn. A figure is the median of those ratios. The keys are those of `BenchmarkRetail` in `protocol/internal/verify`. The benchmark of that name in `internal/door` times the whole path.

## Signatures

| New (1a4bddeb) over old (b0532a1c), three runs | Batch of 16 | 256 | 1,300 | 1,300, makers |
|---|---|---|---|---|
| IFMA | 0.92, 0.92, 0.91 | 0.91, 0.90, 0.91 | 0.84, 0.86, 0.86 | 0.87, 0.86, 0.86 |
| AVX2 | | 0.95, 0.96, 0.95 | 0.91, 0.91, 0.90 | |

Each row below adds to the one above, at 1,100 with IFMA, in one run each.

| Change | Ratio | What it leans on |
|---|---|---|
| A point is kept once and negated in the lanes. X, Y and Z are not carried between additions. Steps come from a sort that ranks each digit. | 0.98 | An addition only adds and subtracts those three, which takes loose limbs. |
| The sort only counts and deals, and a finished size goes into a row | 0.94 | |
| Chains of squarings have limbs of 52 bits | 0.93 | No column passes 3,700 of the 4,096 units that 64 bits hold. The bound is above the code. |
| That carry runs beside the next square, keys are found without a map, and one word shows that nearly any encoding is canonical (169cefc4) | 0.91 | A key that gets two terms changes no sum. Every other encoding goes to the library. |
| Shorter scalar arithmetic, and no schedule after SHA-512's last rounds (aa8d25c9) | 0.90 | A total is below 2^396. |
| [Less working memory](#what-the-real-machines-showed), at 1,300 (09664508). Batches of 256 lost 3 points by it. | 0.85 | A lane's partial sums can be added in any order. |

The rule, the weights and the search for forgeries are unchanged. With one bad signature in 256, or all bad, the check was no dearer, in two alternate runs at 169cefc4.

### The limit

A signature in this traffic needs 4.7 additions of eight lanes, and 1.4 square roots in one lane: about 3,400 multiplies. This core issues one every 0.195 ns, which makes 0.67 µs. We measure 1.4 to 1.5 when the machine is quietest. A squaring is at the multiplier's limit, 7.2 ns against 7.0. An addition takes 110 ns against 76.

### What failed

| Idea | Finding |
|---|---|
| Larger batches, for slow machines | 650, 1,300, 2,600 and 3,900 signatures cost 1.76, 1.63, 1.56 and 1.55 µs each. Real ones have about 1,300, so a whole tick's wait would buy 5%. |
| A larger cache of keys | Four times the size gave 0.908 against 0.914: its misses cost what its hits save. A cold account sends once, so no cache helps it. |
| Another order for an addition's steps | Seven orders were within the noise. I had guessed that latency held it. It runs at 3.8 instructions a cycle, which is one thread's half of the core. |
| Limbs of 52 bits for additions too | By count, a general product's column 5 needs 4,294 units, and products could no longer be added before a carry. |
| Wider digits, sparse weights, affine sums | By count 5%, 4% less the cost of drawing them, and nothing. |
| Shorter scalars, by a short vector for each signature | A weight and its multiple of k need 378 bits together, however they are split. |

## The rest

The profiles of three runs side by side gave these, in ns a bundle on 24 streams. Equal runs differ by a third.

| | b0532a1c | 1a4bddeb |
|---|---|---|
| Reading a frame | 720 | 460 |
| The check, without the verifier and the copy for the desk | 1,010 | 760 |
| Handing over and judging | 810 | 750 |

- **The checkers hash the IDs,** sixteen at a time. A reader hashes one only for a lot or a refusal.
- **A batch is checked 256 frames at a time,** through all steps, and only the signatures' sum waits for the whole. Five passes over 600 kB had each missed the cache.
- **The sightings were fetched ahead by fingerprint, and then noted by ID.** For a bundle those differ, so each note waited for memory.
- The validator keeps no list of calls, and hashes inner nodes in step.
- `Earn` fetches 64 buckets before it changes any. Alone it went from 207 to 81 ns, in one run each.
- **The desk judges 256 events at a time,** and fetches their bodies first. It leans on this: a door could have sent each part as a batch of its own. The lane hears of all parts at once, as before.

**A trap.** Taking the address of a field, to fetch it ahead, makes Go read the value's first byte to check for nil. That read waits for memory. `prefetch.Start` avoids it.

**Not kept.** Looking up a batch's clients in a pass of their own, and fetching them, made the hand-over dearer on 60,000 streams: 1,540 ns against 1,310. They had left the cache again before they were used.

**Not built.** Lending the trays' buffers to batches would save a copy, 0.3% of an operator, but one waiting frame would then hold megabytes. Visiting the feed's bodies in the log's own memory would save 0.6%, and skip their checksums.

## What the real machines showed

The first changes (dcec06d6) took a tenth off a signature here. On the 21 machines the checkers went only from 1.67 to 1.60 cores. Each figure is of one run, and the later run ordered more.

The arithmetic cost there what it does here, times 2.6. But plain stores cost 40 to 50 ns a cache line: appending a signature, setting a digest, keeping a lane's sum. A batch used 2.6 MB of buffers, each once in 10 ms and often on another core, so all were cold. Even bodies that had been fetched ahead missed again in each of the desk's passes. **I had taken sequential access to be free.**

So the verifier now hashes 64 signatures at a time, and keeps partial sums in a ring of 24 kB in place of 198. The desk works in parts, and every list that must be long is fetched just before it is written or read. A third run had all that:

| Cores of the mean operator | Before | dcec06d6 | 98420b31 |
|---|---|---|---|
| Signatures | 1.01 | 0.97 | 0.98 |
| Of which the two innermost loops | 0.54 | 0.52 | 0.54 |
| The rest of the check | 0.29 | 0.26 | 0.26 |
| Reading frames, without the sockets | 0.11 | 0.10 | 0.06 |
| Handing over, which is serial | 0.32 | 0.31 | 0.27 |
| Reading the feed | 0.12 | 0.10 | 0.11 |
| **All, with the cutting of batches** | **1.90** | **1.79** | **1.74** |
| Share of the burst that was ordered | 88% | 98.8% | All |

These are single runs, with others' changes in them too. The stores that had waited are gone from the profile, but **the gain on signatures hardly shows there.** The last run refused nothing, so it may have checked more. I could not time the two verifiers in turn on a Zen 4.

## Retries

In `panic` a quarter of the clients send a bundle again after 700 ms. A door kept good fingerprints in 524,288 places chosen by hash, and 170,000 had come meanwhile. So by count it knew only 66% of the retries, and verified the rest again. The fingerprints now fill a ring in turn, and an ID's cell says where. It knows 90% in a test of that shape, and the cells take 8 MB more. A verdict still needs the whole fingerprint.

A retry is still hashed, judged and drafted. Its fingerprint covers no calls, and the desk cannot tell whether the lane took the first copy.

## What stands in the way

Every operator checks every signature. [Vouching for a late door](vouching-for-a-late-door.md) has the only way found to check fewer.

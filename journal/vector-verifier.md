# Checking 400,000 signatures a second

## The problem

Every operator checks every transaction. curve25519-voi's batch takes 15 to 22 µs a signature, so six cores or more at 400,000 a second, and one bad signature in 256 made it 52 µs each.
Operators' own signatures arrive one at a time, at 40 to 60 µs. We write no other cryptographic primitive, so this one had to earn its place, and be small enough to review.

## Method

The machine was a shared AMD EPYC (Zen 5, 3.3 GHz) with a load of 10 to 35 on 32 cores. One binary's time moved by a factor of 1.7 from minute to minute, and separate runs
ranked the variants wrongly. So all variants were linked into one program and run in random turn on the same batches. Figures are medians, in µs a signature; compare them only within a table.
The traffic is the crowd's: 86% from 1,920 keys by Zipf's law, and the rest from keys that come once.

## The result

| Batch | Released | Library, merged terms | Lanes |
|---|---|---|---|
| 1 | 49 | 38 | 53 |
| 8 | 24 | 22 | 7.8 |
| 64 | 22 | 20 | 4.5 |
| 256 | 16 | 13 | 2.6 |
| 2,048 | 15 | 11 | 2.1 |
| 256, one bad | 52 | 32 | 8.0 |
| 256, all bad | 53 | 51 | 11 |
| A whole certificate of 15 | 298 | 303 | 97 |

The prototype took 9.5 at 64, 5.0 at 256 and 3.4 at 1,536, in runs that alternated with 4.1, 3.0 and 2.0 (at 2,048) for this code.
The best first deciles seen were 2.8, 2.0 and 1.3.

## Roofline

The core issues a 512-bit multiply every 0.16 ns. A product needs 56 and a square 36, so 9.1 and 5.8 ns for eight lanes; at best we measure 10.4 and 7.4. Adding a decoded point is
seven products, 63 ns; we measure 88, and 28 more to move the buckets in and out of the lanes. At 2,048 a signature needs about 1.4 square roots and 4.3 additions,
which is 0.56 µs of multiplies. We are at 2.3 times that on a quiet core and 3.7 on a busy one. The rest is carries, transposes, SHA-512 and scalar work.
Small batches also pay 253 doublings in a chain, about 20 µs, and have few repeated keys.

## What each choice gains

Each row takes one thing away, or adds one.

| | 64 | 256 | 2,048 | Certificate |
|---|---|---|---|---|
| All (6347337) | 4.81 | 2.87 | 1.82 | 120 |
| A term for each signature, not each key | 5.13 | 3.24 | 2.52 | 120 |
| Digits of 8 bits at every size | 6.69 | 2.92 | 1.83 | 281 |
| The standard library's SHA-512 | 5.28 | 3.32 | 2.27 | 129 |
| Shorter chains undone (81bab2d) | 4.84 | 2.85 | 1.78 | 118 |
| And the library's reduction mod L (9b973c6) | 5.22 | 3.19 | 2.10 | 125 |
| Plus a cache of decoded keys (b950dae) | 4.84 | 2.87 | 1.83 | 115 |
| Library engine | 20.4 | 13.4 | 10.4 | 344 |
| Library engine without its cache of keys | 23.7 | 15.6 | 11.6 | 428 |

## Wrong guesses

- **A cache of hot keys would pay.** In the lanes a key decodes in 0.3 µs, once for each batch, and 1.6 MB of cache gained nothing. Removed in 74748ab. In the library a key takes about 4 µs, so that engine keeps one.
- **Shorter chains would pay.** Summing a product's halves apart made an addition about 5% faster on a quiet core, and batches no faster. Probably a busy core is short of issue slots and not of independent work. Removed in 74748ab.
- **Straus would win small batches.** By count it needs 791 additions at 64, against 816 for buckets with 4-bit digits, and a table for each point. Not built.
- **Operators' signatures would be batched.** They come singly. `OperatorVerifier` took 2.8 µs each for 60, but the comb below changed no caller, so it was removed.

## Finding bad signatures

Eight exact checks run side by side, at about 6 µs each, so the search need not be clever. Bisection sums a batch about 1.5 times more for one bad signature, pays the chain of doublings
at every level, and needs a budget against many; it was not built. We sum parts of about the square root of 8n once, and check the failed parts exactly. Summing every part made an all-bad batch
22% dearer than the released code on the library engine, so we stop once failures outrun passes. The worst case is the batch, two parts and all the exact checks.

## One signature under a fixed key

A comb gives each lane four bytes of the scalar: 16 additions, 4 doublings, and 3 additions to fold the lanes. It takes 9.5 to 11 µs, against 40, over 21 keys in turn.
By count, nearly half is the square root for R, a chain that lanes cannot shorten. A key's tables are 104 kB, so 10.5 MB for 101, and take 70 µs to build.
They are built at the key's first single check. Certificates use the batch, so a client builds none.

## Trusting it

The argument is at the top of `protocol/internal/verify/batch.go`, and the limbs' bounds at the top of `arithmetic_amd64.s`. Both engines share the screening, the weights and the search.
The assembly is macros, not generated, so that the formulas read as RFC 8032 writes them. Weights have 126 bits, since signed digits of 128 would need another round of buckets.

A sum that wrongly fails changes no verdict, because the exact check then decides. So tests also count the work, and close sums with the library's result at every width.
Of 19 faults planted in the batch code and the arithmetic, the tests caught 18. The last skipped normalizing x before reading its sign, which shows only when x is tiny; such points are now tested.

`Genesis.Remembering`, the simulator's cache, stays in `protocol`. Moving it out needs a public hook that declares signatures valid. As it is, it can only remember what its own `Sign` made.

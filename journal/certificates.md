# Certificates: Ed25519 lists or BLS aggregates

**Problem.** Every receipt carries a certificate, and every client checks it. A list of signatures grows
with n. An aggregate does not.

**What was built.** d332f3a (removed by 1c9822a) adds `internal/bls`: BLS12-381 from gnark-crypto v0.22.0, with signatures in G1, keys with
proofs of possession, votes over the same commit statement, a tally that checks only the sum unless it fails, and a certificate's
encoding and verification, all with tests. **It was a library and a benchmark only.** No genesis file held its keys, and no operator,
receipt or client used it, so no network ran on it and its effect on the wait is inferred. Prepare votes were left alone.

    git checkout d332f3a && go test ./internal/bls -run '^$' -bench Certificates -cpu 1

One core of a shared AMD EPYC machine, the median of three alternating runs, which differ by under 4%. Keys are already parsed.

| | Ed25519, n = 21 | BLS, 21 | Ed25519, n = 101 | BLS, 101 |
|---|---|---|---|---|
| Certificate, with its 144-byte commit | 1,120 B | 195 B | 4,565 B | 205 B |
| One receipt, in a feed of 2^30 positions | 2,180 B | 1,255 B | 5,625 B | 1,265 B |
| A client decodes and checks a certificate | 0.22 ms | 0.93 ms | 0.90 ms | 0.99 ms |
| An operator's tick: sign, and make a checked certificate | 0.36 ms | 1.25 ms | 1.72 ms | 2.16 ms |
| The same with one bad vote | one check more (not timed) | 14.9 ms | one check more | 61.1 ms |

The BLS receipt's size is that of today's encoding with its certificate exchanged.

An operator makes 50 commit certificates a second. At n = 21 that is 2% of a core with Ed25519, spread over the votes as they come.
With BLS it is 6%, and the pairing waits for the last vote. One bad vote forces single checks, which take 75% of a core, or three cores
at n = 101. Halving the set, or remembering who lied, would cut that; neither was built.

**Choice: Ed25519 lists.** A stream sends each certificate once, so at 150,000 tx/s the 925 bytes saved
are under one byte a transaction. Browsers and standard libraries verify Ed25519, and a ceremony needs no
proofs of possession. The library does not promise to sign in constant time, either.

**Wrong guesses.** I expected BLS to check faster at n = 101. It only draws level. And a first, rougher timing charged BLS 6.8 ms to add
68 votes, where all of an operator's tick takes 2.2 ms once only the sum's subgroup is checked.

BLS would win where single receipts are stored or checked on a chain, at large n. It would then best be
added as a second signature on occasional blocks.

# Certificates: Ed25519 lists or BLS aggregates

**Problem.** Every receipt carries a certificate, and every client checks it. A list of signatures grows
with n. An aggregate does not.

Measured on one core of a shared and busy AMD EPYC machine, median of three runs. Ed25519 is this
repository's `protocol` package. BLS is BLS12-381 from gnark-crypto v0.22.0, with signatures in G1, a
bitmap of signers, and keys already parsed. The BLS benchmark was a scratch module and has no commit.

| | Ed25519, n = 21 | BLS, 21 | Ed25519, n = 101 | BLS, 101 |
|---|---|---|---|---|
| Certificate, with its 144-byte commit | 1,120 B | 195 B | 4,565 B | 205 B |
| Check a certificate | 0.34 ms | 1.36 ms | 1.47 ms | 1.69 ms |
| Parse and add a quorum of votes | none | 1.57 ms | none | 6.76 ms |
| Sign a vote | 18 us | 237 us | | |
| Check one vote | 37 us | 1,593 us | | |

An operator makes 100 commit certificates a second. With Ed25519 that is 15 checks each, 6% of a core.
With BLS, adding the votes unchecked and checking the sum is 29% of a core, and 2.9 ms on the path to
every receipt. One bad vote then forces single checks, and 15 of those a tick take 2.4 cores, which a liar
can cause at will.

**Choice: Ed25519 lists.** A stream sends each certificate once, so at 150,000 tx/s the 925 bytes saved
are under one byte a transaction. Browsers and standard libraries verify Ed25519, and a ceremony needs no
proofs of possession. I expected BLS to check faster at n = 101. It only draws level.

BLS would win where single receipts are stored or checked on a chain, at large n. It would then best be
added as a second signature on occasional blocks.

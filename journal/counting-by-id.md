# Counting by ID

**Problem.** A reference covers the signature, so one ID signed several ways was several things to the order. It [lost its place](bug-n19-relaying-order.md),
[was called expired while pending](bug-expired-then-ordered.md), [filled checkpoints](bug-further-signatures.md), and [hid a dropped transaction from the audit](bug-w5-audit-of-filtered.md).

**Choice.** A reference is the hash of an ID and a signature. An operator now needs those 96 bytes, and not only the 32, before it stores a segment.
No lane can lie about which ID it lists, no body is awaited, and digests, short names and receipts are as they were.
The order has one slot for each ID, and the ledger keeps the signature of each lane's first report. Any one body gives the bodies of all, so a liar's copy can always be checked and never has to be fetched.
A signature that f+1 lanes list wins unchecked against the rest, so forged copies of honest traffic cost the sealer nothing. They are checked aside, and put their lane out.

**The change of edition** is at an expiry and not at a block. Old checkpoints and segments have bare references, and a restored ledger must know by which name to remember each entry of the feed.
With the expiry in both names, each transaction has one rule for its whole life. For `max_expiry_ms` and 10 s after the stop for an upgrade, the old bugs can therefore still show.

## Ruled out

All by reading.

- **Counting by ID once a body is known.** Operators learn bodies at different times, so they would order differently. To wait for them would let one liar stop the order.
- **Linking signatures later,** by a relay or a further report. When the later transaction is ready, five signatures of one ID look like five transactions that were each sent to one operator.
- **Part of the ID inside the 32 bytes.** Halves of 104 bits let a signer find a valid and a forged signature with one name in 2^52 steps, which would split the operators.

## Cost

A spelled-out run takes three times the bytes, on links, in exports and in copies of reports, so its ration covers a third as many. Frames that reach every operator still go by short names.
A pending ID takes 66 bytes more in a checkpoint, and a transaction 8 more in the pool.

In `BenchmarkLedger`, twice each on a busy machine, ordering frames took 392 and 454 ns a transaction against 326 and 375, and a checkpoint paused it for 7 ms against 1.8. Single transactions and sealing showed no change.
Reading a spelled-out transaction takes a hash more: 205 ns against 32. Throughput on real processes was not measured.

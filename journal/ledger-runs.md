# Reading a frame once

**Problem.** On 21 real 8-core machines at 220,000 tx/s the ordering stage, which is serial, was 52% busy, and three quarters of that was reading.
The profile showed cache misses on each transaction, once for each of 21 lanes, although nearly always all list the same run.

**Choice.** The first lane leaves a note in the run, and later lanes report the order's whole entry in one step (`252bc17`). The note holds only
facts that stay true until the next restore or rewind, so nothing has to find and cancel it. That works because the order may cut a chain
but never joins one again. A run that another lane has broken up is reported chain by chain.

The rule that lanes take turns of 256 entries cut frames in two, in a different place for each lane. Ending turns at frames would have changed
the protocol. But turns matter only when a lane reaches its cap of lonely references, so they are left out of any block in which none can.

`BenchmarkLedger` at 1,500 blocks, old and new side by side on a shared machine with a load average of 54 to 85. One run each, in ns a transaction:

| Traffic | Read and order, before | after | Seal, before | after |
|---|---|---|---|---|
| Frames of 40 | 1,110 | 381 | 633 | 640 |
| Scattered expiries | 1,105 | 550 | 637 | 644 |
| One lane lists each frame backwards | 2,942 | 2,465 | 540 | 545 |
| Single transactions | 2,274 | 2,725 | 505 | 528 |

Three shorter pairs of runs of single transactions gave 2,410 to 2,830 before and 2,579 to 2,742 after: no gain, and perhaps a small loss.
A block with a checkpoint took 5.7 ms to order and now takes 1.4: finding the horizon read every pending transaction, and now reads the order's own copies.

The new figures include `a07afcf` and `46d84fc`. They replace the warmer, whose list of pointers cost a write barrier each, with prefetch instructions,
and output an unopposed entry at once. Prefetching exists only on amd64, so arm64 has lost its warming; that is not measured.

**Wrong guesses.**
- That the sealer's garbage was its cost. It allocates 40 bytes less a transaction and is no faster here. About 60% of it is SHA-256.
- That one hash could serve both the table of ordered references and the pending set. The table hashes 20 bytes of a reference, and a liar can list
  any number that share them. It was caught before it was committed, and has a test.

**Checks.** A plain mode takes none of the shortcuts, and the tests compare the two through parts of frames, rewinds and restores. Of eight faults
planted in the shortcuts they caught seven; the eighth now has its own test.

**Open.** One lane that breaks up every frame brings the cost back to that of single transactions. So do lanes that each admit a different part of a frame.

# The cost of a tick

**Problem.** With next to no load, one of 21 operators used most of a core: about 0.85 ms a tick for each peer. The aim was 0.3 ms.
Each tick it wrote four times to every peer, and each write woke a goroutine of its own.

**Method.** `tidelab solo` at 400 tx/s. The machine was shared and overloaded, so the builds ran side by side on the same cores, twice. Read the steps, not the digits.
At 21 operators a core is 1 ms a tick for each peer.

| Change | Commit | Cores, two runs | p50, ms |
|---|---|---|---|
| Before | 9b72719 | 0.97, 0.77 | 486, 485 |
| Copies and pings share packets; one goroutine writes to all peers | 096cb2c | 0.83, 0.69 | 477, 487 |
| Reads do not tell the scheduler | 4c4ae98 | 0.74, 0.63 | 484, 480 |
| A link takes the replica's turn itself (removed) | 5979f69 | 0.72, 0.62 | 481, 480 |

The parts of the first change were not measured apart. It cut the peers' packets, both ways and with ACKs, from 11,200 a second to 8,000.
The second was found with `perf`: Go's monitor thread took 12% of the CPU, and Go's own profile does not show it. An ordinary system call wakes it, and it then polls every 20 us.
The third saved 2%, which is not worth a lock round the replica.

**The aim is missed at 21.** Much of what is left is not for each peer. At 096cb2c, one run each, 5 operators took 0.36 cores and 101 took 1.43.
So one more peer costs 0.22 ms a tick, and the rest is syncs, the door and timers.

**101 operators at 50,000 tx/s of the crowd.** With 20 retail clients for 8 s, a run passed on 2.9 cores, with nothing refused and a p99 of 797 ms. With 5,000 for 20 s, it took
3.4 cores and 3.3 GB, and refused 2.4%. Three runs on a more crowded machine collapsed, so this needs a quiet one. Sorting acks, the work that grows with n squared, was under 1% of the profile and was left alone.
Half of the voting goroutine is busy, mostly with lanes' entries.

**Not built.** Reading all peers once a millisecond would save wake-ups, but would add about half a millisecond to each of a block's three steps.

## Copies

[Copies](lossy-links.md) went on the bulk connection, in a packet of their own, and the replica hashed each to know it from its original.
Now the urgent and lane connections carry each other's, behind messages that leave anyway. Both ends number the originals, so a late copy is dropped unread.

| Nine operators, 1% loss, 60 tx/s for 40 s, two runs | p50 | p99 |
|---|---|---|
| No copies | 511, 539 | 664, 721 |
| On the bulk connection | 475, 462 | 602, 608 |
| In the mesh | 477, 462 | 604, 616 |

A run at 0.3% loss and 500 tx/s showed no gain from either kind (p99 629, 684 and 662), with generators 20 to 30 ms late. The gain at 0.01% on real machines was not measured again.

- **A copy is taken only if its original is the next due.** All of agreement's messages are numbered, so a proposal cannot pass the message that opens its view. A repeat has a number of its own.
- **Numbers start from a secret of the TLS session,** so a copy cannot stand for a later connection's message.
- **A copy that wins is handled on a new goroutine.** Otherwise votes would wait for a segment's handler.
- **No timer watches a held copy.** A timer would cost the wake-up that sharing saves.

# What the ledger remembers, and how

Figures are from a shared 32-core AMD EPYC virtual machine.

## When an ID may be forgotten

The starting design forgot an ID once the watermark passed its expiry. That allows two positions: sign one transaction twice, let the first
reference be ordered, and keep the second pending in one lane until the ID is forgotten. `TestSecondReferenceAfterLongPendingGetsNoPosition` plays this.
A reference does not reveal its ID, so the ledger cannot tell which pending references are such twins. These options were weighed by argument, not measured:

| Option | Why not |
|---|---|
| Refuse whatever is output after its expiry plus a grace | An outage longer than the grace loses live transactions. |
| Keep all IDs from the lowest pending expiry on | One reference with no body stays pending for ever, and memory grows for ever. |
| Keep only IDs that share a pending reference's millisecond | A liar's 262,144 lonely references cover every millisecond of four minutes. |
| The second, and abandon lonely references after so many checkpoints | The backlog after an outage passes checkpoints in a few blocks, before relays can land. |
| **The second, and abandon them after so many outputs** | Chosen. |

Outputs are what cost memory, so counting them bounds it: a liar pins at most 6.3 million more IDs, about 220 MB. Admission stops during an outage, so an
outage does not use the count up. The price is that a reference which at most f lanes list is not kept for ever.

## Tables

Names go in buckets of 256 ms of expiry. A bucket is a log of 24-byte records with an index of 4-byte cells under a secret hash. Forgetting drops a bucket, and
rewinding pops the log. That measured 33 to 38 bytes a name.

The first version doubled a bucket's index whenever it filled. With 12 million names of one expiry, which clients can choose, `BenchmarkTable` showed a
pause of 487 ms, and every honest operator would take it in the same block. Now a large index is never rebuilt and a new bucket four times the size takes over
(caaf953). The longest pause is 7 ms, and an add in that worst case went from 389 to 549 ns.

## Time

I expected the cached word in each transaction to leave little to do. The profile showed cache misses instead: the Go map of pending references took 11% of
the run and the tables' probes 10%. Commit a4645d6 replaced the map with an 8-byte index and loads each batch's cells ahead of use. Old and new were run side
by side, one run each, in ns a transaction with the order included. The old one ran with 30 s expiries and the new with 10 s, but neither had begun to forget.

| Frames of 40 | Read and order, before | after | Seal, before | after |
|---|---|---|---|---|
| Expiries together | 1,746 | 1,190 | 825 | 705 |
| Expiries scattered | 1,953 | 1,587 | 962 | 839 |

The scattered row flatters the change, since 10 s is a third as many buckets. Averaged over frames of 40 and of 1, the two stages now take about 1.6 µs
without the order, against a budget of 1.2. SHA-256 is 0.34 of it, and much of the rest is touching each transaction once for each of 21 lanes.
Caching slots for a whole frame would cut that where frames are large; that came later, and is in [ledger-runs.md](ledger-runs.md).

## Open: filtered references

A checkpoint lists every unexpired reference that took no position, at 32 bytes each, because the feed does not show them. The ledger cannot cap the list,
since the first stage never learns verdicts. Lying operators who have bad signatures relayed at a total of 150,000 a second would make it 144 MB. Only the
allowance for relays bounds that. Clients can feed the list too: see [who pays](who-pays.md).

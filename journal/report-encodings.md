# Reports name frames, not transactions

## The problem

Every operator hears of every transaction n times. At the aim of 7 bytes an entry that is 140 B a transaction on the
wire, and 20 table look-ups. Stored with full references it is 756 B a transaction, 300 MB/s in a burst, on disks that give
about 200.

## Options

A client already sends identical frames to all operators, so the frame can be the unit. All of these are built, since each is
the fallback of the one above it. `go test ./internal/lane -bench Report` gives one lane's cost at a receiver (shared machine at
load 80, warm cache, so the times are only relative):

| Frame length | Short name (5 B) | Digest (32 B) | Every reference |
|---|---|---|---|
| 1 | 6.4 B, 185 ns | 34.4 B, 341 ns | 34.4 B, 602 ns |
| 4 | 2.0 B, 45 ns | 8.8 B, 90 ns | 32.8 B, 384 ns |
| 30 | 0.35 B, 7 ns | 1.25 B, 13 ns | 32.2 B, 266 ns |

On 21 machines an operator received 12 to 17 B a transaction from all its peers at 150,000 tx/s and 4 to 8 B at 357,000, votes
included, and logged 225 to 237 B for a body of 211. A client that never batches costs 20 x 6.4 = 128 B, inside the 150 B limit.

Considered on paper only:

- **Successor coding** ("the next one on that client's stream"). It needs state for each lane and connection, and a miss cannot
  be named to anyone but the author.
- **Parity symbols**, so that a miss needs no round trip. Misses come thousands at a time, when one sender's link stalls.
- **Signing the short names.** Anyone can grind 40 bits.

## What followed from it

The signed hash is over run digests, so hashing, the log, the ledger and the tally of vouches all work once a frame.

## What failed

- **Partly admitted frames.** They were listed one transaction at a time, so shedding multiplied the work by the frame's length
  just when CPU had run out. At 300,000 tx/s offered, output fell to 27,000-67,000. A part now travels as its frame's name and a
  mask (82404fc). Shedding whole frames would have been simpler, but refuses light accounts that share a gateway with heavy ones.
- **Distrusting a connection after one late frame.** All 21 then pushed that sender's bodies for 5 s: 65 to 85 B a transaction at
  300,000 tx/s instead of 12. Connections now earn credit.
- The remedies for misses fed a collapse: see [congestion-collapse.md](congestion-collapse.md).

## Wrong guess

I expected bytes between operators to be the first limit. After this choice they never were. The limits were memory latency,
page faults and the clients' own uplinks.

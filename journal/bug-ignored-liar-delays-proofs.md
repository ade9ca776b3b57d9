# A lane that the leader lacked delayed proofs of never

Simulator seed 6 began to show this when [postdating](postdating.md) was removed, which moved its timing. Release 0.6.0 has the same rules for fetching and for counting.

## What happened

Five operators have a tick of 100 ms, and links of up to 99 ms.

1. The liar gave the leader a badly signed bundle, so the leader alone put its lane Out.
2. The others still acknowledged that lane, so each cut owed it. The leader dropped the author's copies, and had to fetch them once f+1 acknowledged them. Its watermark then moved in steps of 300 to 500 ms.
3. A block counts for at most 200 ms. So a grace period of 1 s took 1.5 s, and a unit's grace lasted up to two of those.

A call that was never sent then had no proof 3 s after its expiry. A liar does not need the forgery: it gets the same steps if it keeps its lane from the leader. So may a cut link.

## The two fixes

**An Out lane is stored ahead of its acks, while f+1 go on giving them.** It is stored by at most one cut, and still gets no ack and no relay. Once the acks have stopped for 1 s, it is dropped as before. So a flood that everyone shuns gains one cut at the start of its term.

**The grace slides, from edition 8.** Let the last two restarts of the count be at the watermarks A and B, with x counted since B. At most x was counted between A and A + x, so whatever expired before A + x has had a whole period. It now dies once the watermark is also 2 s past it. A checkpoint holds no more than it did, and short blocks give the 1 to 2 s that they gave.

`TestALaneThatTheLeaderLacksDelaysNoProofOfNever` gives the longest lags at the leader in 20 s, while the liar plants a bundle with no body in every tick:

| Fix | Lane put Out: watermark | horizon | Lane withheld: watermark | horizon |
|---|---|---|---|---|
| None | 0.9 s | 2.8 s | 1.0 s | 3.5 s |
| Storing ahead | 0.5 s | 2.5 s | 1.0 s | 3.5 s |
| The sliding grace | 0.9 s | 2.8 s | 1.0 s | 2.8 s |
| Both | 0.5 s | 2.4 s | 1.0 s | 2.8 s |

Seed 6 passes with either.

## A leader that makes long blocks on purpose

Those fixes (973e373b) still counted 200 ms for a block. I had feared that the blocks of a backlog, which come at once, would otherwise use up the grace. But cuts read relays at the pace of the watermark, so only an outage, in which nobody relays, must not count.

One lying leader could use that. It proposes as seldom as it can without losing its seat, and plants bundles. So a block of up to 2 s now counts in full for the grace. And a unit dies as soon as one more such block would take it past 2 s. `TestALeaderThatMakesLongBlocksDelaysNoProofOfNever` plays three of these rows, which give the horizon's longest lag:

| Tick | Links | Block | At 973e373b | Now |
|---|---|---|---|---|
| 20 ms | 10 ms | 300 ms | 2.3 s | 2.1 s |
| 20 ms | 10 ms | 400 ms | 3.2 s | 2.1 s |
| 20 ms | 80 ms | 500 ms | 4.5 s | 2.3 s |
| 100 ms | 99 ms | 700 ms | 6.9 s | 2.7 s |

With the lane withheld from an honest leader, the lag is now 2.6 s. The cost is that an outage of under 2 s uses up the grace of a call that f or fewer operators have.

## What lost

| Idea | Result |
|---|---|
| Fetch an Out lane's segments without the 40 ms of patience | The proof was still late. Not committed. |
| Keep an Out lane's copies unread until f+1 acknowledge them | Not built. It needs another queue, and what the copies lack is fetched only then. |
| Count the grace in quarters, or slide it without the limit of 2 s | Not built. Either takes up to 1 s from honest relays on a healthy network. |

# The lane gate

## The problem

The ledger skips a lane's report of a bundle that comes before its report of the predecessor. A skipped honest report would count against the fairness promises, as if that operator had never received the bundle.
So an honest lane must never make one. It has five ways to list: doors, relays, the sweep, a restart of the lane, and finishing such a restart after a crash.

The first three pass `listing.list`, which refuses a bundle that is out of turn. The last two did as well, [which reordered reports](bug-restart-before-a-join-reorders-reports.md).

## Where a bundle waits

| Option | Outcome |
|---|---|
| Refuse it and keep nothing | One refusal puts every later bundle of the chain out of turn, so the operator fetches the rest from peers for ever. Not built. |
| A relay waits at the head of its lane's line | Lines are tried at every pass, so each would walk its chain again, and hold up the lane's other entries. Not built. |
| One table for doors, relays and the sweep, by predecessor | Chosen. A listing, an output or the horizon wakes it. It has no timer: a bundle expires no sooner than its predecessor, so the horizon always frees it. |

- **Fair shares.** A cap for each source does not bound the sum. A share of the free space lets twenty connections in a row take nearly all. So the largest loses its newest.
  That first went by connection, and 64 MiB over short connections evicted an honest chain of two. It now goes by address, and then by connection. Many addresses can still do it.
- **One entry for each source.** With one for each bundle, a liar who sent a victim's bundle first would own it, and could then have it evicted.
- **The stamp is the predecessor's,** plus one. The pass's clock would push every later arrival of that pass forward. An old stamp, as in a restart of the lane, would be a reserved place, so nothing wakes until that is over.
- **Expired bundles are listed.** If they were dropped, each would keep its successor waiting until that had expired too, and a chain that lost one bundle would never recover.
- **A walk back ends at what an earlier walk left waiting.** Otherwise a liar's chain with no head costs its square.

## What counts as listed

The flag used to mean "need not be listed again", so it did no harm if it was wrongly true. Now it opens the gate.

- A log has chains that a restart replaced, and an old disk has a lane that the network has left behind. So after a start no bundle is flagged until peers have confirmed the disk, and then only the last chain's.
  The first idea was to clear the flags at the verdict. But a join can prune those segments before it comes.
- A restart of the lane moved stamps up to the watermark, which can be past a bundle's expiry. The bundle could then die although f+1 honest lanes had it in time.
  Stamps move only so that peers still store the first segments, and they judge by the frontier. The first fix kept the stamps of only half a segment, so one that lay deeper in a backlog still died.
  A chain's heights start from the clock, so peers now judge by those too, and nothing moves before the last such bundle.

## Signatures

A link used to verify each bundle as it parsed it. Now a draft has only the stub, and the body lies beside it until the message's batch is verified. So no mistake can put an unverified body into the pool.
One bad signature puts the supplier out, where a forgery of format 1 has a ration. No honest operator ever holds such a copy.

## The books

| Book | Counts | Why |
|---|---|---|
| Room, junk, what is followed for clients | Units | They bound pending IDs. |
| Relays, the sweep, fetches | Calls | The sweep counted units at first. A liar's lonely bundles would have gone into every lane, and so raised the liar's own budget. |
| Entries for each transaction | Units | A short name hides the count, and a lane that is out is charged unresolved. In calls it would stay out for ever. |
| Acks | Both | In calls alone, a lane could repeat a one-call bundle three times for each call of the others'. With bundles of 20 that is 60 times their entries. |
| Retention | Units, and bundles' bytes | It bounds memory. |

## Cost

    go test ./internal/replica -run '^$' -bench Gate -benchtime 5x -count 3
    go test ./internal/core/pool -run '^$' -bench TakeBundles -count 3 -cpu 1

Medians of three on a shared AMD EPYC, for each bundle. Runs differ by up to 30%.

| The replica's goroutine lists | ns |
|---|---|
| Bundles with no predecessor | 680 |
| 240 chains, in order | 820 |
| The same in reverse, so that 48,000 are held | 5,300 |

At that price a liar's full table would stop votes for over 0.1 s when its head came. The first version did so, and now a pass lists 4,096.

| A link reads a bundle with two signatures | ns |
|---|---|
| Verified alone | 44,000 |
| In a batch of 256, all of the same two accounts | 3,800 |
| The pool has it already | 1,300 |

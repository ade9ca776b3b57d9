# One signature for each bundle

> **Not used.** For what is, see [A cheaper door](a-cheaper-door.md).

**Question.** A maker with eight accounts signs each bundle once for each account in it, so the crowd has two signatures a frame. Signatures are 22% of an operator with AVX-512 IFMA, and were 44% on Zen 3. Should one delegated key sign for all of a maker's accounts?

**Answer.** It would halve that work. It is **not built**, because every released reader would stop at the first such bundle.

## What it would gain

The variants ran in turn in one process, 150 times each, on frames like [the crowd's](a-cheaper-door.md#method). Delegation was imitated by one key for each maker. These are three runs' medians, in µs a frame, on a busy Zen 5. The AVX2 column is from before its SHA-512 had lanes.

| Batch | IFMA | AVX2 |
|---|---|---|
| Today, 630 frames | 5.6, 6.0, 5.8 | 12.1, 13.3, 14.0 |
| Delegated, 630 frames | 2.9, 3.1, 3.0 | 6.5, 7.2, 7.4 |
| Delegated, 1,260 frames | 2.6, 2.8, 2.7 | 5.8, 6.1, 6.6 |

At 400,000 tx/s that is 47% less: 0.35 cores with IFMA, and about 0.8 on Zen 3. The figures leave out looking up the delegations. Only makers that upgrade would bring any of it.

## The design

It needs no state in the ledger, and no revocation.

- The header's scheme byte says that a bundle is delegated. A trailer holds the delegate's key, a time `until`, and its signature of the ID.
- Each account's 64 bytes hold its signature of the network, that key and `until`. The bundle must expire by then.
- A client makes the delegate in memory, and renews it every minute. So a stolen one is soon useless, and all delegations are checked once a minute.
- Doors and readers remember good delegations by all their bytes. A miss costs today's check, so the worst case is one more signature a bundle.
- A bundle with one account keeps today's form, which is shorter.

A bundle grows by 102 bytes. Saving bytes too would take a register of delegations in the ledger. A call's proof would then no longer stand by itself, and a door would depend on how far its core has executed.

## What stands in the way

Such a bundle is in the feed. Followers, auditors and the readers of all three clients of 0.6.0 check its signatures, and would refuse the page. The proof of a call changes too. I estimate 900 lines and new vectors. So it belongs with the next change that breaks released verifiers.

A venue can have the gain today: it lets one key trade for several accounts, and names the account in the payload. Operators then see one account, whose limit is shared.

# Simulating bundles

**Problem.** Bundles change the ledger, the lane, the doors and the client at once. Each part's tests used stand-ins for the others, and none met restarts, old disks and liars together.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who lies | Operators that never fork, beside the twins | Twins alone | A twin is soon put out for its forks, and then no lie of its reaches the gate. Only one seed in eight had lying twins. |
| Drawing | A second stream of random numbers | More draws from the first | Each seed keeps its faults. |
| Which reports count | The judge's own gate, over the exports | The ledger's list of skips | Promise 6 is about counted reports, so the ledger would judge itself. |
| The horizon | The ledger's value, held to what must follow from it | A second implementation | That would share the design's mistakes, and the ledger has a model already. |
| Bodies before commits | A search of the durable log for bytes that are a valid bundle | The recorder's formats | It also finds a bad signature in any record. |

## Can the judges fail?

Each row breaks one line of the product, and runs seeds 0 to 31.

| Mutation | Seeds that fail | By which rule |
|---|---|---|
| No lane gate | 31 | An honest report is skipped |
| No ledger gate | 2 | Own order, and promise 6 |
| Death by the watermark | 4 | Promise 4 |
| One lane keeps a bundle viable | 10 | The horizon is pinned |
| The desk's horizon is 1 s ahead | 30 | A false never |
| Peers' signatures are not checked | 7 | A bad copy is stored |
| Bodies are not logged before sealing | 26 | A commit with no body in 8, and a halt in the rest |

The ledger's gate matters only in a ring, so it has a story too. The twins of the format 1 bugs pass without it.

## What seeds found

| Bug | Cause |
|---|---|
| All five operators lost ten positions for good, after an orderly restart. | Their logs had two copies of a bundle, with different signatures. The scan kept the body of the first and the place of the second, so each archive's checksum failed. |
| A new network refused bundles as `not_enabled`. | Its doors had seen no block yet. They now say `behind`. |
| A call ended as unknown in an outage. | The watermark had passed its expiry and the horizon had not, and the client's patience ran while no block came. |
| A `Stream` shed calls 5 s after a surge. | Each call that it held back kept it wary for four more horizons. Now only a queue or a surge does, for one, and only they shorten its target. In `TestAChainThatIsPacedKeepsMostOfItsPace` at 50 times the pace, that takes the calls that end as never from 13,200 to 14,600. The share of the pace used stays at 95%. With a queue alone as the reason, it fell to 90%. |
| After an outage, a `Stream` signed for seconds behind a dead bundle. | Its first receipts had waited 11 s, and it took that for its usual wait. |
| A bundle that expired in a connection's queue got no answer. | Only the replica answered for what expires. |

A review, and not a seed, found that bare references could put bundles into a longer run. The liars had listed only one at a time.

## Wrong guesses

- Seed 338 recovered late from a surge, and the governor was suspected. It had stopped shedding. The simulator's own traders waited for a dead or lying operator's refusal before they released a frame, so all behind it was refused every 2 s.
- Calls that ended as not sent were ordered. The liars knew each bundle once it was signed, and had sent them.
- A forged body in a liar's own lane went into its own archive. It now forges on the way out.

## Left

[Operators that are behind](reading-before-asking.md) have their own entry.

A `Stream` that loses a bundle sends nothing until that is proved never, which can take its lifetime and 3 s. A surge's judge gives it 3 s from when all are back.
Operators that were paused through a surge miss that too, while they work through what their sockets hold.

The surge story carries 1,040 to 1,280 a second over four seeds, of about 2,500, and demands 1,200. So it misses at `-story-seed 5`.

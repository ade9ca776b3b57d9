# Saying never

## The problem

A refusal proves nothing: 59,400 of 1.48 million refused calls were ordered after all, in a plain overload. The tree cannot prove absence, so operators sign it, and f+1 statements are a proof.
One false statement by an honest operator, with f liars, is a false proof. And statements are wanted most in an overload, when there is least to spare.

## Which index

The sealer forgot an ID at the very checkpoint that makes it deniable.

| Source of "absent" | For each ID, in lists of 256 | In lists of 1 |
|---|---|---|
| The archive's index, with 40 tables that could hold it | 54 µs | 59 µs |
| The sealer's table | 1.2 µs | 4.2 to 5.6 µs |

That is `BenchmarkNever` in `internal/door`, from the Watch to the socket, with the disk in memory. So the sealer keeps IDs for 10 s more, at 23 bytes each, and the archive answers for older ones.
Keeping the archive's recent indexes in memory was not built. One long-lived transaction widens a table's expiries, so each ID would still search dozens.

## Three ways to be wrong

- **A rewind.** The sealer goes back to its checkpoint, and lacks final IDs until it has sealed their blocks again. It now rules an ID out only if it has numbered as many positions as the archive has.
- **An old hole.** `Lookup` passes over a hole whose times are `max_expiry_ms` and 2 s before the expiry. That is an estimate: past the deadline the order outputs what is not ready, and its stamps can be far above the block's time.
  A checkpoint's window is exact, so the sealer keeps those, and any hole from there on is a doubt. The price is that a pruned operator cannot deny what expired before its last start.
- **An entry that moves.** Retention or a repair can put an entry in a table that a lookup has searched, and drop the one that it has yet to. That gave `not_found` in the last release too. A lookup now starts again if any table has gone meanwhile.

## No machinery of its own

The first plan had a heap of watched IDs for the whole desk. It needed its own limits for clients that hang up. A statement is instead one more outcome of the lookup that says `expired`, so it has that lookup's queue, limits and share of the processors.
Lag made that lookup answer `behind` at once. It is no reason to doubt a final block, so statements go on.

Signing has backpressure and no refusal. With one limit for the tick, a few streams of made-up IDs could have had everyone else refused.

On five idle operators, the proof of a bundle came a median of 206 ms after its expiry, and 327 ms at worst. For format 1 it was 1,152 and 2,174 ms. That is `BenchmarkNever` in `test`, with 400 IDs of each.

## Under load

These are single runs of five operators with `overload.json`'s traffic and shorter phases, when the sealer kept IDs for 4 s.

| 40,000 tx/s on two cores each, and at each operator | p99 |
|---|---|
| Nothing else | 499 ms |
| 80,000 made-up IDs a second from 8 addresses, just expired | 509 ms |
| The same, expired 20 s ago | 524 ms |

At 200,000 tx/s on one core each, with `--ignore-advice`, statements are late. 712,000 calls were proved never, a median of 8.9 s after their expiry, and 131,000 ended with no outcome. None of the proofs was false.
The client's allowance of 5,000 watches a second for each connection, and the door's for one address, may be why; that is not established. The sealer's 4 s became 10 s, so that late questions stay in memory.

In a second such run, watches, lookups and the sweep took 19% of an operator. Finding that IDs are absent was 1%. Comparing expiries in the heap of lookups was 7%, and now reads them in place. Neither change has been measured in this run.

## Followers

A follower asks with the public client, on the connections that forward trades. So it asks after at most 2,048 IDs a second, and each once however many wait. Two that name each other would pass an unanswerable ID back and forth for ever, so those stop 10 minutes after its expiry.

An address may take as many of those places as it leaves. So twelve that asked first took them all, every second: a test gave a trader none. Half are now set aside for those who found none in the second before.
IDs that no operator answers for still keep their places until the client gives up, about 10 s.

`/v1/expiries` stays. Released followers need it, also from a follower above them, and it says `expired` to any number of released clients with no such limit.

## Receipts

A bundle has one watch. Nothing in an ID says whether it is a later call's, so the desk counts watched IDs by expiry, and looks at a bundle's calls only if its expiry has any.
`BenchmarkReceipts` gives 250 to 310 ns a call in format 1, 29 ns in bundles of 16, and 11 ns in bundles of 256.

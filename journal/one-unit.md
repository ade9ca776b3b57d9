# One unit for both formats

## The problem

[Bundles](bundle-bytes.md) need doors, listing, a rule and clients, and each of those meets the same three assumptions:

- One transaction has one ID, one reference, one stamp and one position.
- A reference binds the signature. So a verdict may be kept for ever, and the tree vouches for every stored byte.
- The ledger keeps its caches inside `pool.Tx` and `pool.Run`, beside flags that another goroutine writes.

This entry removes them and leaves bundles off. No edition sets `Rules.Bundles`, doors refuse format 2, and links and exports are read with `pool.Format1`.

## The unit

`protocol.Unit` is the bytes of either format, and `pool.Tx` is a unit in the pool. It has one stamp, and 1 to 1,024 calls.

- **A bundle is a run by itself,** named by its ID. So mentions, wants and the hash of entries are as they were. Runs that mix formats would need a tag on each item, and would let a liar regroup bundles.
- **Segments, cuts, backlogs and the relay's budget count calls.** A lane's room counts units, since it bounds pending IDs. A short name hides the count, so a segment's calls are checked with its hash.
  A segment without stubs counts units: a liar can list a bundle's ID as a bare reference, and only some operators would know the count.
- **The format bit does not make a bundle.** A unit is one only if its reference also equals its ID. Until the rules take bundles, the bit is part of a format 1 expiry, so stored reports count as they did. After that such a stub is skipped.
- **The pool never holds a badly signed bundle.** Reading one from a peer verifies it, and a bad signature fails the message. The other way, a verdict that can be withdrawn, breaks every reader that takes a body as fixed.
  [The lane gate](lane-gate.md#signatures) has how that is batched now.
- **A checkpoint has a pending bundle's header** in place of its copies.

## The archive

A bundle's calls share one slot. Pieces, tables and pages may still end inside a bundle, so none of their limits changed.

Damage to a bundle's signatures passes every check of the tree, and bodies are read without their record's checksum. A node would serve the bad copy and be blamed, and the scrub would find the record damaged and keep its positions.
Verifying at each read would charge readers for signatures, so the slot has a CRC-32C. Both tests of this fail without it.

## The ledger's scratch space

The ledger kept a word in each transaction, and [a note in each run](ledger-runs.md). The limit for moving them out was 3% of `BenchmarkCrowd`.

The word is gone. It saved a lookup only where a transaction is in a second run. Notes lie in the ledger's own pages, by a number that each run gets when it is made.
A cache that lets numbers collide was not tried: notes feed the count of breaks, so the simulator would stop repeating itself.

The table has the change in the order's processor time for each transaction, against b6f748c. Each row adds to the one above. Figures are medians of 3 to 9 alternating runs on a busy machine.

| Step | healthy | singles | reverse5 | scramble5 | scatter5 |
|---|---|---|---|---|---|
| Units alone | +1% | -1% | +6% | | -3% |
| Own pages, with the number read from the run | -3% | +3% | +8% | | +8% |
| Notes and pending entries loaded ahead | | +1% | +9% | | +9% |
| The number in the segment's entry | 0% | -3% | +4% | +4% | +3% |
| The order's entry loaded ahead, the table of ordered names only on a miss, and four times the page cache | -2% | -6% | 0% | 0% | -2% |

Single runs vary by more than these differences. The worst of the last row was 9,612 ns in scramble5, against 7,996 at worst before. Sealing's medians moved by -9% to 0%.
Only the third row also ran on an idle machine, where it cost 3 to 8% in these crowds, and 25% with five dead, whose runs fell into two groups. With five dead the last row is -4% on the busy machine.

The wrong guess was that the lost word would be the cost. The profile put nearly all of it in `copyNotes`, where one cache miss had become two in a row.
With the number in the entry, the ledger never loads a run that it has noted. An entry grows from 16 bytes to 24, and `pool.Tx` shrinks from 136 to 128. The effect of that on a whole node is not measured.

Without the word, a late report can name a transaction as ignored again, and a report of one that is done is never named as skipped. Sixty seeds of the simulator gave the same history before and after.

## What still assumes format 1

- The sealer reads each unit's verdict from the pool.

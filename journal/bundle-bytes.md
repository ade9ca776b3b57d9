# The bytes of a bundle

## The problem

A frame of transactions is only a hint. A liar can break it up, which multiplies the ledger's work, and can put a cancel ahead of its own order. A bundle is calls that are signed together, so that nobody can do either.
Ordering, storage and both clients will rest on its bytes, so those were fixed first. [The wire format](../docs/wire-format.md#bundle) specifies them, and [the vectors](../protocol/testdata/bundles.json) hold Go and TypeScript to them. No node takes a bundle yet.

## Choices

The alternatives were counted or argued, and not built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Accounts | One rising list, and a 2-byte index in each call | A key in each call | 14 bytes a call, not 44. Finding the distinct signers needs no table. |
| Leaves | They hold the key, not its index | Hashing the list too | One call can be checked without the list. The list must then be rising, with no key unused, or an ID would have several bodies. |
| The leaf's tag | The byte 2, beside the feed's 0 and 1 | A tag of 16 bytes | A 72-byte payload, which 40% of the crowd's are, takes two blocks and not three. Inner nodes are the feed's. A root counts only inside a tagged header. |
| The tree | RFC 6962's shape | Three or four children a node | Those save a block a call, or 0.07 of a core at 1,000,000 a second, but every client would need a second kind of tree. |
| The header | 88 bytes, with zeros for no `after` | A flag, and 56 bytes | Stubs fit in flat arrays, and are still smaller than format 1's 96. |
| The count of accounts | In the header | In the body | A stub then gives the whole size and the number of signatures, so limits and charges need no body. |
| The ID | A tagged hash of the header alone | With the whole network ID | Two blocks, not three. The header has 8 bytes of that ID, and the signatures cover all 32. |
| Pages | No entries | 88 bytes a call | A reader must work each entry out anyway. Pages of long bundles are 104 bytes a call, not 192. |
| A page that cuts a bundle | It carries the bundle whole | A proof of a range of calls | A follower needs it whole to verify and serve it. Each end wastes at most 256 KiB. |
| Receipts | 58 bytes a bundle | 88 a call | The client can work the entries out. The JSON receipt of a call is unchanged. |

## Cost

    go test ./protocol -run '^$' -bench 'Bundles|FormatOne' -cpu 1

These are for each call, with the crowd's payloads (mean 89 bytes) from eight accounts in turn. Times are medians of three on one core of a busy, shared Xeon with SHA instructions. A second run's times to validate were up to 12% longer.

| | Format 1 | Bundles of 1 | 4 | 20 | 1,000 |
|---|---|---|---|---|---|
| Bytes sent | 213 | 287 | 221 | 146 | 104 |
| Bytes in a page | 301 | 303 | 225 | 147 | 104 |
| Signatures | 1 | 1 | 1 | 0.4 | 0.008 |
| SHA-256 blocks to validate and name a unit | 5.58 | 4.58 | 4.58 | 4.58 | 4.58 |
| More for the calls' own IDs | | 0 | 0.75 | 0.95 | 1.00 |
| Validating and naming, ns | 635 | 646 | 606 | 586 | 580 |
| Making entries, ns | | 25 | 167 | 200 | 194 |
| Checking signatures in a batch, ns | 2,728 | 2,694 | 2,677 | 1,222 | 124 |
| Decoding and proving a page, ns | 1,316 | 1,403 | 1,362 | 1,384 | 1,352 |
| Signing, µs | 23 | 26 | 25 | 11 | 1.0 |

A leaf takes 2.58 blocks on average. A bundle of n calls has n-1 inner nodes and one header, at two blocks each, so the sum does not depend on n. Validating, naming and reading the calls allocate nothing. A door can name a bundle that it refuses for two blocks in all.

On this machine a block takes 66 ns, and each hash 85 ns besides. That puts the floor for validating at 470 ns, so the parser has little left to give. Only hashing several leaves at once would gain more.

So bundles save no hashing, and a single call is 74 bytes longer than in format 1. The gain is in signatures, and only where an account has several calls in one bundle.

## What the bytes cannot enforce

- **The format bit.** `ID.Expiry` does not mask it, so today's doors and ledger read a bundle's ID as expiring after the year 6000. Masking it now would change what stored reports count for. `UnitExpiry` masks it. The rule that takes bundles must skip every format 1 stub whose ID is `InBundle`.
- **`after` can name a later call of a bundle,** since such IDs look alike. A ledger that knows only bundles' IDs must also know only those after a restart, when it reads them from entries' refs.
- **A true header can come with false calls or signatures.** The errors' codes are final for those bytes, and not for the ID.
- **Nothing vouches for signatures but checking them.** `BundlePage.Verify` does, and `VerifyProof`, which is for readers that store nothing, does not.
- **A placement can prove fewer calls than its bundle has.** A client must compare the count with its own.
- No client's frame carries a bundle yet. Until a network takes them, that frame needs a refusal that is not final.

# Reading bundles

## The problem

Every reader took one body for one position, and trusted a page because its hashes led to a certificate. A [bundle](bundle-bytes.md) breaks both: it takes many positions, and no hash covers its signatures.
Released readers cannot parse one at all.

## Signatures

| Option | Verdict |
|---|---|
| `Follow` never checks, and a follower's archive does | The archive cannot tell `Follow` to change nodes, and checks on one core. A program that posts bundles elsewhere would post false signatures from a page called verified. |
| `Follow` checks only if asked | The same for every program that forgets. |
| **`Follow` checks unless `SkipSignatures` is set** | Chosen. It checks four pages side by side, and a bad copy ends that node's turn like any forgery. |

A follower then need not verify again, so it stores with `ImportVerified`. Catch-up has no client, and keeps `Import`.

    go test ./internal/store/archive -run '^$' -bench BenchmarkImport -cpu 1

| Half of the units are | `Import`, ns a position | `ImportVerified` |
|---|---|---|
| Format 1, like the rest | 781 | 302 |
| Bundles of one call | 1,177 | 302 |
| Bundles of up to 20 | 941 | 318 |

These are medians of three on one idle EPYC core with AVX-512 IFMA, and leave out the disk. The bundles have two accounts, which flatters a batch: [the bytes' own figures](bundle-bytes.md#cost) give 2.7 µs a signature on another machine.
So the follower's serial stage lost 60% of its verifying, for format 1 too. Binding signatures in the entry, to spare catch-up the checks, was not built or measured.

The first version made an audit hang. If a quorum ordered a bundle that nobody signed, `Follow` would try nodes for ever. A bad copy now counts like `pruned`, so it ends once no node has a true one.
The audit calls that its source's error, since it cannot tell a crooked quorum from sources that all spoil their copies.

## JSON

A page keeps one item of `transactions` for each entry, empty for a call, and lists each bundle once. The bundle in the item of its first call was the other choice. A released parser that ignores the first byte would then read a false account and payload, where an empty item fails.
A lookup gives one call's proof, about 500 bytes and the payload at most, where its bundle may have 256 KiB.

## The audit

It recomputes with the operators' own ledger, so a bug in the gate would match every certificate. A second gate in the audit would be the same rule written twice. It checks the promise instead, from positions and headers: no bundle before one that it follows, and none below the horizon.

**The gate gave clients a way to frame an operator.** The audit blames a lane that lists things later than any relay. An honest lane that gets one bundle late must hold all that follow it, so one slow relay looked like a hundred.
Excusing every linked bundle would let a liar delay a maker's whole chain unblamed. So a bundle is excused only if the lane listed it closer behind its predecessor than half the median gap, which is how a held one looks. The predecessor still counts.
`TestALaneIsNotBlamedForTheBundlesThatItHadToHold` has the three cases. A liar who omits the predecessor is excused too, as one who only omits always was.
The framing was argued and modelled, and not seen on processes. One run of five, with ten chains and operators paused for 1.3 to 3 s, placed 163,737 calls and had nobody named.

## Which format the command sends

Trying a bundle first costs its whole lifetime on a network before the seam, since a refusal is only advice. A node's status is unsigned, so one liar could switch a follower's bundles off.
Only blocks of edition 6 have a settled time, so followers read it from a certificate. `submit` did too, until [the outside checks](outside-checks.md#after-bundles-2b60848) showed what its bundles cost. It now always uses format 1.

`verify` passes a proof of never only with `--never`, and `submit` does not print one. Scripts take success, or output, to mean a position.

## The seam

`go test ./test -run CrossesTheSeam -slow-seams`, once, on five processes under 500 tx/s. Each folder crossed, took a chain of bundles, filled a new disk and passed the audit from block 1, with no refusal.

| Killed folder of | The whole test |
|---|---|
| 5c5849b, c82f203 | 5 s |
| 06ef611, 9cd0952, 87afc58 | 248 to 255 s, nearly all of it waiting for lonely references to be abandoned |

By hand, a network that 5c5849b began was upgraded and taken across the seam, with that release's programs running.

| Program | Result |
|---|---|
| A trader built on its client | 1,110 receipts and no failure, before and after the seam and the first bundle. |
| Its `Follow`, `feed` and follower | They crossed the seam, and stopped just before the first bundle, with no error in 20 s. The follower logged `behind the network` and refused a transaction. This release went on from its archive. |
| Its `receipt` | It verified a call of a bundle. |
| Its `audit` | `malformed reports: a cut has 0 tips` |

Answering such a reader `pruned` would end its `Follow`. That was not built: it is false, and a follower would tell its operator to begin a new archive.

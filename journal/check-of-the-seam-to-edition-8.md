# A check of the seam to edition 8, signed clocks and vouchers

The tester was a model that had written none of these. All ran as real processes on four cores of a busy machine, so times are rough.

## The seam

Five operators of 0.6.0, two doors and two followers were upgraded one at a time under load. One door stayed on 0.6.0, one operator went back for a while, and one more fault struck the mixed network.
Clients of either release sent Streams and format 1 calls that lived from 1 ms to 8 s, some to only one or two operators. Others asked every node about those calls as they expired.

At or within about 1 s of the seam came one of these: nothing, a restart of one or of all, an empty disk with or without that, a split, a pause, or an operator still on 0.6.0. In one run a disk from before the seam came back after it.

| Over 14 runs | Result |
|---|---|
| 196,588 positions | No receipt was lost or moved, and all nodes gave one feed. |
| 19,630 statements and proofs of never | None had a position. One took 3.05 s, before the seam. |
| 125 format 1 calls sent in time to just two operators, while nothing failed | All were ordered. |
| An audit from each operator and follower | All passed, and were complete. |
| Readers that delay takers | Those of one release agreed. Releases were not compared. |

A reader of 0.6.0 sees the settled time fall while edition 8 holds takers, so it must be rebuilt before the seam. This release's readers never did.
The operator on 0.6.0 stopped at the seam, said why, and caught up once upgraded.

A network of 0.5.0 was taken through 0.6.0 to this release on edition 6. `start --check`, `status` and refusals, also through a follower, all named the approval that was missing.
A new network of five operators of this release and four of 0.6.0 made no first block in 40 s, and did not say why. The manual now asks for one release.

## Signed clocks

The case that was left open [showed, and is fixed](bug-step-hides-a-trailing-upstream.md).

## Vouchers

Nine operators, of which two were dead. These are the seconds until the first new block, in one play each unless it says otherwise.

| Beside the two deaths | 0.6.0 | This release | Five and four |
|---|---|---|---|
| One link cut, and leaders paused | 0.6 | 0.9 | 0.5 |
| Two links cut, between four operators | 0.7 | 0.6 | Not run |
| **Two links of one operator cut**, three plays | 0.5 to 0.9 | **None in 7 s, twice** | Not run |
| Three restart | 1.6 | 2.1 | 1.0 |
| Two restart beside a cut link | 2.8 | 1.1 | 1.8 |
| Four restart after timing out | 1.8 | 2.3 | 2.4 |
| One that is needed has come back on an old disk | 0.5 | 0.4 | 0.2 |
| The same on an empty disk, beside a cut link | 0.6 | 0.6 | 0.7 |

The halt is the price of [the higher count](limits-checked-again.md#leases): that operator has four vouchers, and needs five. It takes more than f faults, and ended when the links and operators came back.
The count stays, since it keeps one liar from getting conflicting votes. Leases that peers sign and pass on would cure both.

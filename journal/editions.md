# Editions of the rules

**Problem.** Five editions were read from the heights at which lanes start, and the two bits for that were used up. All operators had to stop together for each.
Block 1 of a new network ran the first edition, since lanes that have not started look old. And an edition began by itself, so nobody could wait for readers to upgrade.

**Decision.** Each block names its edition. It must be its parent's, or the one that the parent's seam carries. `internal/core/rules` turns it into named switches, from one table.
A checkpoint holds its block, so restarts, joins and audits get the edition with no state of their own. It costs two bytes a block.

| Other option | Why not (argued, and not built) |
|---|---|
| A field of the genesis or the committee | Released readers refuse unknown fields, and the network ID would change. |
| One more band of lane heights | A leader can leave lanes out of block 1, and no operator approves anything. |
| Call a cut new if none of its tips is old | It changes the first blocks of released networks, if a liar passed the cap of lonely references in them. |
| Keep the edition in the ledger's state, set at the seam | It needs a new part of the checkpoint, says nothing of block 1, and a voter cannot tell a block's rules until the ledger has reached it. |
| Put it in the handover | Released clients parse those. |

The price is that 5c5849b's `audit` cannot read a network that this release begins. Clients see only a block's hash.

## Traps

- Approvals of an edition have their own purpose byte. Otherwise they could enact the same committee without it, and so be used up.
- An unknown edition stops an operator only if it is approved, certified or inherited. If any proposal could do it, one leader could stop everyone.
- The edition after a seam is the greater of the two. If an old approval made a block invalid, every leader that held it would propose invalid blocks.
- An operator holds a change only once it could vote for it. A leader is deposed for not proposing one that the others hold.
- A block 1 that names nothing gets no new vote. If it is certified it is still ordered, since a client may hold its receipt.

**Limit.** An operator with an old release may learn the handover before any block. It then signs reports and timeouts until it meets one. It votes for no block of the new edition.

## Checks

Tests register one more edition, which counts no time, so that every checkpoint differs.

| Check | Result |
|---|---|
| 200 simulated storms with changes of committee, seeds 0 to 199 | All passed, and 178 crossed the seam. |
| 5c5849b's `submit`, `feed`, `verify`, `status` and follower, by hand on five processes | They went on across the seam, on a network that either release began. |
| 5c5849b's killed folder, under load | It crossed in 0.35 s, and passed the audit from block 1. |
| Those of 06ef611 and 87afc58, one run each | They crossed after 4 minutes, and passed it too. |

I expected those two to cross at once, since all in them expired long ago. They were refused for as long as it takes to abandon a lonely reference: two rounds of 120 s.
That is too long for CI, which checks only the refusal. [Reading bundles](reading-bundles.md#the-seam) has the same runs for edition 6.

# The limits, checked again

A model that had written none of these arguments read each against the code and its test. This replaces the matching rows of [the first check](limits-without-a-cure.md). What is not called run is argued.

Two quorums share 3 of 5, 5 of 9 or 9 of 21 operators. So a position is safe while at most 2, 4 or 8 seats are faulty, which is more than f.

## Leases

A process that woke could vote in its stand-in's view. Its seat has 4f peers, and two sets of v vouchers share 2v-4f. For one of those to be honest, v must be floor(5f/2)+1. That is never above a quorum less one, so any quorum that is fully linked can still vote.

| Operators | Live peers with f dead | Before | floor(5f/2)+1 | Chosen | Liars withstood, before and now |
|---|---|---|---|---|---|
| 5 | 3 | 2 | 3 | 2 | 0, 0 |
| 9 | 6 | 4 | 6 | 5 | 0, 1 |
| 13 | 9 | 6 | 8 | 8 | 0, 3 |
| 21 | 15 | 10 | 13 | 13 | 0, 5 |

**The full figure was run, and halts small networks.** With f dead and one link cut between two others, five and nine operators made nothing final in 10 s. With 2f, or the chosen figure, they trail by 0.5 s. At 13 and 21 all three gave the same lag. So the figure is capped at 3f-1. A halt is worse than the gap, which costs one faulty seat and no position.

Among 21 with five dead, an operator now votes with two of its links cut, where it could with five. A peer sends its lease with its timeout, and a view opens on 15 of those, so no round trip is added. The messages are unchanged, so 0.6.0's peers vouch as before, and no edition is needed.

Leases that peers sign and pass on would close the gap at 5 and 9 too. They need two new messages and an edition, and were not built.

**The count alone was not enough.** It assumes that an honest peer vouches once in each view, and the old rule did not. A peer vouches up to its own timeout. After a restart it began again past its *peers'* timeouts, which can be lower. It now begins past its own, or past any that a stale disk can have forgotten. `model/lease.pml` finds both faults, and a test showed the first in the code. A peer on 0.6.0, or on an old disk that nobody exposes, can still vouch twice.

**The timeout stays open.** To be sure of its timeout, a process must learn that no other has committed with its key. Leases cannot tell it, since peers that have restarted vouch for no earlier view, and all must be able to restart at once. Asking a quorum before each timeout adds a round trip to every change of view, and a stand-in that still runs can commit after the answers. The contract does not count such a timeout as a fault.

## A long delay after a stall

[The entry on takers](takers-after-a-stall.md#what-is-left) said that more codes would not help. That is too strong, but its conclusion held for the readers of the time.

**No change to nodes alone can cure it.** A certificate has released the taker of a venue whose delay is 200 ms. On a replay, the next entry must release it too. After a gap of 10 s, every time that the entry can give is also past the taker of a venue whose delay is 1 s. So nodes must keep the first venue waiting as long as any other, or date an entry before its arrival.

| Cure | Why it was not built |
|---|---|
| Raise `settle.Served` | Every venue on a quiet feed waits that long. |
| Date only the first entry after the gap early | If that entry is a taker, its delay starts early. A thief can arrange that. |
| Codes for "every taker has served k", in idle certificates and in the entry after the gap | This works, and needs no time to count from. But the settled time becomes two things, in three clients and in any venue that reads it itself. Long delays also wait longer on a quiet feed. |
| A code for the settled time modulo a minute | A `Delay` must save a time to resolve it by, and two stalls in a row outrun that. |

The third [has since been built](delays-of-any-length.md), and leaves no delay cut short. The settled time stayed one thing, with a limit in its spare digits.

## Slow relays

[The ring](bug-w6-r9-tilt.md#no-rule-holds-one-liar-to-zero) shows that every rule lets one liar overturn R/(n-1) for *some* victim, if relays take R. It does not show that for a victim who reaches all operators at once. In a ring that wide, all other members arrive seconds apart, so a rule could break the edge of one of those. None such is known that keeps promises 3 and 6 and Streams.

So [patient edges](patient-edges.md) is right that a longer wait buys nothing **under this rule**. With one liar, rings reach the whole spread of 150 ms at 3 s. With two, the victim's edge weighs a quarter, so a ring of single dissents beats about R/5, which is more than the slow relay gives. These are limits of our rule, and not of every rule.

## The rest

| Limit | Verdict |
|---|---|
| A hidden lane | No rule helps beyond 2f laggards. From f+1 to 2f a cure is open, and [the one tried stalled](what-a-cut-owes.md#trials). The order's proofs hold for any cut, and marks hold takers. It can add tilt, which was measured only with five lanes behind. |
| A receipt that names a later block | It cannot be refused. An honest operator that saw no certificate for a block stores its descendant's, so no earlier one may exist. An entry's time cannot tell either, since a block's early stages are dated long before its end. And a liar can hand a client the same receipt. The wire format now says that a receipt does not prove its block. |
| A call that at most f late lanes list | It holds, and for both formats. A late lane looks like a dead one, beside which the proof of never is owed. That proof is true, and promise 4 needs f+1 listers. |
| Too many stale disks | Impossible only from 3 of 5, 5 of 9 and 10 of 21. Below that the halt is [a choice](bug-h5-stale-disks.md#a-way-on), and all of it is beyond f. |
| An unmounted volume | It holds. The folder beneath has the path that a new disk would, and a new disk must refill unaided. A file system's ID differs in both cases. The operator counts as one stale disk. |
| Tilt above zero | It holds: a narrow ring hides in ordinary jitter. The published figures are what attacks reached, and no bounds. |
| Rollbacks | It holds. A quorum that goes back whole, or a snapshot with memory, sees what it would after a loss of power or a pause. Two processes that both run no longer belong here, from 13 operators up. |
| Frozen clocks | It holds. Operators cannot tell it from a time server that jumps ahead, and time never goes back. Signed clocks come from the same machines. |
| Free sending, and steering | Both hold. Only a check tells a forged revocation, and steering gives the same feed as a rival's decoys. |
| Retired keys | It holds offline, and for saved proofs of never. An online reader could demand a path to the seam's root, but none does, so today it takes a forged receipt too. |

# The ninth independent check

A model that wrote none of the code listed what the manual promises of bundles, recorded real clients under faults, and judged the record with a checker of its own.
It ran the product's programs as processes, behind relays that delay and cut links, on about six cores of a very busy machine.

**No run lost or moved a receipt, let a call pass one that it follows, or ordered a call that had ended as not sent or never.** It found that one account over its limit slows others, and that a low `max_expiry_ms` shut streams out of distant followers.

## The runs

There were 25, from d556ebb to 6a5cbee, with 2.7 million positions. Each had five or nine operators, two more doors, two followers in a chain, and three order books: one killed after every fault, one behind a follower, and one that replayed.

| | What |
|---|---|
| Clients | Streams in Go and TypeScript: direct, forwarded and through followers. Chains across accounts, cancels, bundles of up to 1,024 calls, lifetimes of 1 ms to 30 s, a slow wallet that declines, and clients that close at once. Format 1, resends, and `POST /v1/bundles` with the successor first. |
| Faults | Kills, pauses and cuts of operators, doors and followers, and of all operators at once. Empty, old and damaged disks, pruning, new keys, a cut of 130 s, and an overload in which 43,000 sends ended as never. |
| Lies, by one operator | Successors first, reversed reports, forged bundles and headers, bad signatures, equivocation and censorship. |
| Upgrades | A network that 5c5849b began, killed under load and taken across the seam. |

| Promise | Verdict |
|---|---|
| Receipts match one gap-free feed at every honest node, and the audit passes | Held. The pruned run's audit was not judged. |
| A stream keeps its order, a cancel follows its order, and one `Send` is not split | Held |
| What ends as not sent or never is not in the feed, and what gets a 202 is | Held |
| No node denies an ID that has a position | Held, in over 200,000 requests, also at pruned and refilling nodes |
| Every call ends | Held. Some ended as not known yet, as documented: behind a follower whose requests to all but one operator were cut for 14 s, and against operators of 5c5849b. |
| Never within 3 s, and a receipt within 5 s (10 s after an outage) | Held for bundles, but at a tick of 1 s: there a proof took 4.0 s, and a forwarded call 8.1 s with one operator paused. Two proofs took up to 3.6 s at round trips of 700 ms, but the tester asked only after its POST had failed. |
| The settled time never falls, and the order books agree | Held |
| Nothing that all had listed by a settled time comes after it | Held for 84 calls checked against the signed reports, among them the closest of three runs. |

Three of the runs also failed by the tester's fault. It started an order book and submitted a change while all operators were down, and it judged settled times after `rules submit` had rightly refused for a dead operator.

## What it found

| What happens | Cause | State |
|---|---|---|
| One account sends 1.5 times its limit. A light stream of the same client waits about 1 s, and loses 4 to 13% as not sent. Another client behind the same follower waits 0.7 s. With a connection of its own it waits 0.1 s and loses nothing. | Operators pace a connection as a whole once one of its accounts is over the limit. | Not fixed by this check. |
| The light stream was shed as overdue even when its longest wait was 60 ms. | A chain was judged by all its client's open calls. | Fixed in 57b56f1. That alone does not cure the row above. |
| With `max_expiry_ms` at 1,000, one of 1,559 sends through a follower was ordered. | The default lifetime was the cap, and a follower's clock trails by its distance. | Fixed in 24204e9: the default is at most half the cap. A lifetime that is set to the cap still waits 1.5 s there for a resend, or dies if the cap is shorter. |

Use from the manual alone, with bad IDs, proofs, expiries and bodies, gave clear errors. `receipt --wait` waits in silence for an ID that expires centuries ahead.

## Leads

- In three runs, format 1 calls with a short life that were made in an outage ended only 10 s after their expiry, though the network was back. That is within the manual's bound, and is not traced.
- Before the seam, a stream with an open call can be shed as `busy`, where the manual says `not_enabled`.

**Not run:** 21 operators; several liars; tilt, and promises 3, 6 and 7 between traders; wrong clocks; power cuts; full disks; browsers; many machines.
This check closes none of the [known issues](../README.md#known-issues).

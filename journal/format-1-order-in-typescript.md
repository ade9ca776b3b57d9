# Format 1's order, and the mark of reaching too few, in TypeScript and Python

It replaces [keeping a caller's order](typescript-call-order.md), but for its order of signing and its replay, which still hold.

## The problem

At 0.6.0 nodes held a connection's later calls behind a refused one, and the client told them when to go on. Liars could still swap two calls. Nodes now keep no order for format 1, so the client must. The rules are those of the Go client.

The mark `reachedTooFew` took any Head after a call, or any advice, as proof that the operator had read the call. A door sends both while it reads nothing.

## What was chosen

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the lines are | `lines.ts`, above the sender, as one more caller of it. An abort or an early error then cannot end a turn, and the sender has no branch for lines. | Inside the sender, as in Go: each way to end a call would have to know of turns. |
| Refused calls | They still leave the outbox, and are awaited. So `verdict.ts` stays, without its branches for turns and outages. | Treating them as bundles, whose refusals are only advice. `endOnRefusal` needs the verdict anyway, and an overloaded network would get each refused call three more times. |
| What a Tally confirms | A copy is a connection's counter and a frame's number. It stays true after the connection ends. | Noting who was reached before each resend or cut, as 0.6.0 did in three places. |
| A bundle behind one that an operator lacks | Each bundle inherits those operators from its predecessor, with the time at which the lack ended. | Marking all open bundles when one ends costs their number for each bundle, whenever one operator is down. Inheriting with no time would let one refusal mark a busy stream for ever. |

Neither of the last two alternatives was timed. Python has no format 1, so only its marks changed.

## What the tests found

- **A cancel died behind an order that had a position.** Every door refused the order, and one operator listed it anyway. A refusal starts no watch, and the resends were refused too, so the client heard nothing until the expiry, 29 s later. Each resend now comes with a Watch to f+1 nodes.
- **One liar could end a turn early.** Its `pruned` cut the wait for a held horizon from 2 minutes to 10 s, after which the order could still be placed behind its cancel. That now takes f+1. This was found by reading.
- **A relay could end a turn with a false clock.** It put the order beyond the cap, and that call has no place in the order. The client's own clock must now agree.

## Outside checks that changed

Five regression checks filled the feed by sending thousands of format 1 calls on one account, which a line refuses. Four now fill it with `unordered`, and one of those also paces its fill and sends refused calls again. The fifth gave one abort signal to 60,000 calls, which overloaded small operators. It now gives it to 60,000 waits for 1,000 calls. All five hold.

A first try kept 60,000 calls, in 400 lines. The lines ended 49,813 as too fast. The likely cause is that queueing so many makes the first turns slow, and the pace then promises too long a wait. 8,000 calls in 400 lines all had receipts in 1.6 s.

## What is left

A refusal that comes after its own bundle's mark is known does not count against the bundles behind it. That bundle had reached all but f without that operator.

A lone relay that says `pruned`, or gives a false final time, ends a turn 10 s after the expiry. The call can still be placed then only while a dead lane holds up the horizon.

# The Go client's Stream

## The problem

Bundles keep a trader's order only if the client links them, and a linked bundle cannot be taken out of its chain. So the client must decide what not to send before it signs. It must also give each call a true outcome, without a second sender beside that of format 1.

## A bundle is a flight of one item

A bundle uses the queue, links, replay and budgets that [frames do](one-sender.md). It has one entry in the sender's tables, and its calls' outcomes are spread out after the lock is released.

**Signing.** A bundle's ID does not depend on its signatures. So packing, linking and signing are three steps, and only linking, which is one hash, holds the lock. The bundles of one chain are signed in parallel, and a connection's cursor stops at one that is not signed yet.
Signing the whole bundle before the next could be linked was the alternative. It was not built, since it holds a stream to one core.

**Shedding is for each Send, all or nothing.** Format 1 sheds each transaction by itself, which could send a new quote without its cancel. Shedding whole bundles would let one account cost the others that were gathered with it.

## A chain that falls behind

A dead bundle is decided a little after its expiry. The next one expires a millisecond later, so it is dead too, and so on for as long as the client keeps linking. The window does not end that: a slow chain never fills it, and it does not count calls that have expired.

Operators also pace a chain without a refusal, so the window never hears `busy`. We tried the rules below on the sender's own clock (`TestAChainThatIsPacedKeepsMostOfItsPace`): a pace of 400 calls a second, a wait of 320 ms, and 20 s of surge.
Each cell is the share of the pace that was used, and the calls that ended as never.

| Rule | Offered 2 times the pace | 4 times | 10 times | Fault |
|---|---|---|---|---|
| Shed while the first bundle is half a life later than usual | 87%, 1,056 | 67%, 8,000 | 71%, 19,880 | By then the queue behind it is too long. |
| Also hold the open calls to the receipts of that time | 87%, 1,080 | 85%, 1,152 | 82%, 2,960 | The standing queue came to pass for the usual wait, and grew. |
| The same, with the usual wait frozen | 100%, 0 | 98%, 48 | 97%, 1,640 | A way that grew 1.1 s longer was shed for ever. |
| Hold them to one horizon | 100%, 0 | 98%, 48 | 97%, 1,640 | Five deaths cost 40 calls. |
| **The second, and shorten the queue for half of each sample** | 100%, 0 | 98%, 48 | 97%, 1,640 | |

The last tells a queue from a longer way: only a queue gets shorter. We first looked at the shortest wait, and ways that were 600 or 700 ms longer stayed shed. The spread of the waits works from 500 ms to 3 s.
The deaths that remain are about what a surge sends before any receipt can show it.

Calls that live for 100 ms die before they are late. So a chain also sheds from the first death until it has ended.
Giving one bundle a longer life would end the dying with no gap. It was not built, since that call could be ordered later than its trader allowed.

## Proofs

Each node that is asked for a statement sends the receipts too, if there are any. Asking 2f+1 at every expiry would multiply the receipts after each stall. So the client asks f+1 until a statement comes or the agreed time passes the expiry.

| Set-up | From the expiry to the proof |
|---|---|
| The sender's own clock, 21 operators, 200 ms round trips, 300 ms to finality: healthy, five dead, five silent | At most 620, 620 and 870 ms |
| Five real operators on one machine, one of them dead | At most 201 ms |
| `collapse-surge.json`, five operators of one core | 499 ms, and 608 ms at p99 |

We first gave up a proof 10 s after the agreed time had passed the expiry. The simulator showed that the network can stop between that and the horizon, so the wait now runs only while it moves.

## On real operators

These are single checked runs of `collapse-surge.json` on five operators of one core, with all clients at one site. The load went from 20,000 tx/s to 400,000 for 10 s, and back.

| Clients | Ordered in the surge | Never | Unanswered | Back to a p99 under 600 ms after |
|---|---|---|---|---|
| Streams | 51,000 tx/s | 0 | 0 | 1 s |
| Streams with `IgnoreAdvice`, which shed only after a death or for a full link | 70,000 | 17,913 | 0 | 3 s |

So holding back costs about a quarter of what these operators could order in such a surge. The generator was 216 and 653 ms late at p99, so the rates are rough.

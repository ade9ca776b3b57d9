# An expired call held back another account's cancel

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | A format 1 quote expired on its way. Another account's cancel on that connection was then passed by takers sent up to 472 ms later, in 20 of 20 rounds. Nothing told the client. |
| Cause | A call that [comes just too late](bug-passed-at-its-expiry.md) left a mark, which held the whole connection until a final block passed its expiry. No refusal tells of such a mark, so no client releases it. No node said that a call was waiting, whatever the cause. |
| Fix | Such marks end as soon as another account's call is admitted behind them, in the same frame or a later one. Accounts are compared whole, because anyone can pick a key that shares a bit of the queue's small set. A node also names every call that waits, for any reason, in a new Held frame. The Go and TypeScript clients count that node as missed, and so mark the receipt `ReachedTooFew`. Python sends no format 1. |
| The same mistake elsewhere | An expired call shared one mark with the refused calls of its frame. A Release of those did not lift it, so it stood until the frame's last expiry. Expired calls now have a mark of their own. |
| Test | `TestAnExpiredCallHoldsBackNoOtherAccount`, `TestAnExpiredCallDoesNotLengthenTheHoldOfARefusalBesideIt`, `TestAClientIsToldOfEachCallThatWaits`, `TestACallThatMoreThanFNodesHeldBackIsMarked`, and `reach.test.js`. |
| Cost | On a shared connection, a call that only the nearest operators read in time can now be passed by its account's next one. The client marks that `OutOfOrder`. Each waiting call costs 32 bytes to its client. |
| Left | A refusal for load or for a far expiry still holds the whole connection until it is released, as the wire format promises. The client is now told. It marks the receipt only if more than f nodes were missed, or one liar could mark them all. |

## What the first fix left

A second model tester had B's quote come late, then A's call, and then B's cancel. Over f operators held the cancel in 20 of 20 rounds, against 0 to 2 without A's call.
An account that had been late itself lifted nobody's marks, even after its own had ended. Asking whether its mark still stands would not do: B would then wait for A's whenever the relay of its quote came after its cancel.

Now another account's expired call ends the hold as an admitted one does, so all such marks of a queue belong to one account. The cost is the one above: B's cancel can pass B's late quote, and is marked.
`TestAnExpiredCallHoldsBackNoAccountThatWasLateItself` shows it.

Marks also went by the last 8 bytes of an ID, so a call whose ID ended alike could lift another's mark. They now keep whole IDs, at 32 bytes each within the same limits. See `TestOnlyTheWholeIDLiftsAMark`.

## Other designs

Two failed on paper:

- **A queue for each account.** Another account's call would pass one that waits, though every operator admits both. That breaks the promise on one connection's order, and was [a bug before](bug-another-account-passes-a-waiting-call.md).
- **Refusing what waits as soon as another account follows.** Each refusal leaves a new mark for a round trip. An account that sends more often than that would never get in again.

## What the second fix left

A model tester sent one frame with B's cancel, A's quote that expired on its way, and A's next quote. Takers sent 100 to 309 ms later passed the cancel in 30 of 30 rounds, against 0 of 15 with a live quote. Every such receipt was marked `ReachedTooFew`.

A's next quote must wait, and a frame waited whole. It did so for a refusal in its middle too. Now the calls before the first expired or refused one are listed at once, unless the connection already has something standing. The two parts need a flag each: the lane may turn away the first while the second keeps its turn.
`TestNoCallWaitsForALaterOneOfItsFrame` shows it. Such a frame was listed call by call before too, so it costs the lanes nothing more.

Ending A's hold would have been shorter, but lets A's quotes swap. Handing the frame on twice would have made the replica take it for a resent copy, which has no defence against liars.

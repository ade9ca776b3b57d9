# A refusal that never counted kept its account waiting

> **Replaced** by [Nodes keep no order for format 1](no-order-in-nodes.md).

| | |
|---|---|
| Found by | A model tester of answers, within the hour after [ordered streams](bug-r2-own-order-slips.md) came. |
| How it showed | After a short overload, a TypeScript client with a relay got nothing more ordered while it went on calling. And one operator that reset a connection had a Go client's cancel held for 2 s and refused. |
| Cause | Both clients ignore a refusal if an earlier copy was probably admitted, and so did not release it. TypeScript took a relay's silence until the resend for that, though the call had only been waiting. Go counted every operator whose refusal was still on its way, as soon as one got a second copy. |
| Fix | A relay's `busy` always counts. Go counts only the operators whose own connections ended. And both release a call that is to be sent no more. At the desk, a call that is refused for having waited now holds others back only about as long as its cause, so no client can make a hold renew itself. |
| Test | `TestOneRefusalDoesNotHoldAClientThatReleasesNothingForEver`, `TestOneOperatorThatResetsItsConnectionKeepsNoRefusalFromCounting`, and "a call that a relay kept waiting past a resend" in `order.test.js`. |
| Cost | Through a relay, TypeScript can say `busy` of a call whose first copy is ordered later, as Go can. That error is not final. |

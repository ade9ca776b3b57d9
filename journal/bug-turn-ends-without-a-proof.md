# A turn that ended too soon, or never

This changes when a turn ends with no outcome, in [the Go client](format-1-order-in-clients.md#when-a-turn-ends) and [in TypeScript](format-1-order-in-typescript.md#what-is-left). A model tester found these cases, and [checked the rest](independent-check-of-lines.md).

## The problems

Five real operators had a relay in front of them that swallowed an account's first call, whose life was 2 s. The table gives the second at which the next call left.

| The relay | Client | Before | After |
|---|---|---|---|
| Says `pruned`, and forges Heads through a stall from 1 to 151 s | TypeScript | 15 | 395 |
| The same | Go | 134 | 285 |
| Passes on no statements | Go | Not by 165, with no stall | 286, with that stall |

- TypeScript took one relay's `pruned` as the end of the wait. Both clients counted the wait by Heads, which nobody signs.
- Go counted only while Heads came, and a node that has answered a Watch sends none. So the line never moved again. An honest operator that cannot reach its peers' client URLs would do that too, since it gives only its own statement.
- With operators, both clients gave up after 130 s. But the horizon's 120 s are counted time, which slow blocks stretch, and in edition 7 a listed call lives for minutes. This was found by reading, and only tests of the sender show it.

## Options

| Option | Verdict |
|---|---|
| Never end a turn without a proof | A machine that slept for longer than the nodes keep history would block its account for good. |
| End it as soon as f+1 say `pruned` | An honest node with a gap can say that of a call that is still pending. |
| End it at a certificate far past the expiry | The feed's time leaps after a stall, so that comes just when the call is about to be ordered. |
| **Operators: wait for as long as they can answer. Relays: begin the last 130 s at such a certificate.** | Chosen. |

Go now also asks for Heads once a second, from its second round of asking for statements.

## What is left

A relay that gives no proofs now blocks an account for about 260 s, and not 130 s. That is the price of not trusting it.

A call can still be passed if it outlives the last wait. Through a relay, that takes a call that is still pending 120 s after its expiry, and then a second stall or a horizon that is held for 130 s more. With operators, f+1 must also call it pruned.

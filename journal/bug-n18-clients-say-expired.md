# Clients called an ordered transaction expired

- **Found by** three model testers: of the Go client, of the TypeScript client, and of the clients' record.
- **How it showed.** Resending an ordered transaction after its expiry gave `expired`: always if the nearest operator had pruned it, and for 12,000 of 20,000 resent together to nine healthy operators. A trader who believes that signs again.
- **Cause.** One or two nodes were asked for the receipt. The others said `expired` without looking, and the client counted them, and `pruned` too. Reading found two more: Go said `expired` by itself for a call that had lapsed unsent, and both said `behind` for nodes that they had never asked.
- **Fix.** A frame that holds something expired asks every node. `expired` counts only from a node that was asked, and takes more than f of them. `pruned`, `not_held`, `timeout`, and any other refusal of an expired transaction end nothing: without a receipt the call ends as unknown. What is not sent is watched before it ends. Nodes now look before they answer too, so each end covers for the other.
- **Tests.** `client/refusal_test.go`, `TestWhatExpiredUnsentIsAskedForAndNotCalledExpired`, and in `network.test.js` "an ordered transaction is not called expired or refused" and "one node's word".
- **Cost.** A resend after the expiry gets n receipts. When no node can tell, the answer takes 10 s. A call that nodes which are behind keep out ends after 1 s in Go and 2 s in TypeScript, and not at once.
- **What stays.** `busy`, `rate_limited` and `behind` for a transaction that is still valid are not final, and say so: a node that did not answer may have admitted it. No client can rule that out before the expiry.
- **Tried and removed.** Holding an `expired` back until the agreed time had passed the expiry. The nodes now do that themselves.

# A cancel removed another desk's order

**Found by** a model that read the journal.

**How it showed.** Two desks of a wallet count their nonces. One cancelled an order that was never ordered, and the other's order with that nonce was removed.

**Cause.** A nonce that the sender had not used meant the owner's other keys.

**Fix.** A counter means only the sender's order if the sender has spent counters, or gives its cancel a higher one. Any other key can still pull a revoked key's quotes by their nonces.

**Cost.** It is one of [the new rules](changing-a-venues-rules.md). A desk that counts must name the key to cancel another's order. A desk whose very first order is lost, and whose cancels have default nonces, still looks like one that does not count.

**Test.** `TestACounterNamesNoOtherDesksOrder`.

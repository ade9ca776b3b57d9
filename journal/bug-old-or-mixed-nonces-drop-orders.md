# Old or mixed nonces dropped receipted orders

**Found by** a model that read the journal.

**How it showed.** After the first 10,000 keys, an order with a default nonce over a minute old was rejected, as a replacement after an outage is. A key's counters were all rejected once it had used 128 default nonces.

**Cause.** Later keys forget stale nonces to save memory, so all stale ones were refused. And both kinds shared one window, in which counters are always the lowest.

**Fix.** A stale nonce is taken if it is above all that its key may have forgotten. When both kinds would compete for a full window, the counters get one of their own.

**Cost.** It is one of [the new rules](changing-a-venues-rules.md). A stale nonce is still refused if a later one has overtaken it and it may be among the forgotten, and so is any of a guest. To take those, a venue would keep 128 nonces for each key, which is 2 GB in each snapshot. A key whose window the old rules filled with default nonces still cannot count. My first version let it, and would have spent a counter twice that those rules had pushed out.

**Test.** `TestALaterKeysOldNoncesAreTakenInTheirOrder`, `TestNoMixOfNoncesIsSpentTwiceOrLosesARisingOne`, `TestACounterThatTheOldRulesPushedOutStaysSpent` and `TestAForgottenGuestsNonceStaysSpentWhenKeysRise`.

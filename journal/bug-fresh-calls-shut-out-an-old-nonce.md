# A key's new calls got the replacement of an older one rejected

| | |
|---|---|
| Found by | What [old or mixed nonces](bug-old-or-mixed-nonces-drop-orders.md) left open. |
| How it showed | After a venue's first 10,000 keys, an outage of over a minute kept a call out. Its key sent something new, and then the replacement, which was rejected. |
| Cause | A window forgot its stale nonces and not where they ended, so all below its fresh ones might have been spent. |
| Fix | It keeps the highest stale nonce too. What lies above that is unspent unless the window has it. A window with under two stale default nonces has forgotten none. A key that the old rules have had gains only the first of these. |
| Test | `TestALaterKeysOldNonceIsTakenThoughFreshOnesOvertakeIt` and `TestANonceThatTheOldRulesForgotStaysSpent` |
| Cost | It is one of [the new rules](changing-a-venues-rules.md). They differ from 0.7.0's at the first nonce that a later key forgets, so a venue of over 10,000 keys will need `NewRulesFrom`. A window has one place less for fresh nonces before it grows. |

A nonce is still refused if a later one that is stale too has overtaken it. An exact answer there means keeping each key's last 128 nonces, whose low 22 bits are arbitrary. `TestALaterKeysOldNonceIsRefusedOnceItIsOvertaken` now shows that case.

## The book's evictions

[That row](bug-flood-evicts-the-book.md) has no fix. Let a side hold C orders, and let C+1 fresh keys each send one. Some order is refused or dropped, and nothing tells the venue which key is the honest one. So for any rule there is a flood that costs an honest order its place. Preferring accounts that have traded fails too, since a flood can trade with itself for nothing. Only fees or passes tell them apart.

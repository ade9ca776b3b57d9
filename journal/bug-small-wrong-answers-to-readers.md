# Six small wrong answers to readers and traders

A model tester of clients found them, by reading and by single calls. Each test failed before its fix. No cost was measured, and nothing else was tried.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With no honest node answering, a Go lookup failed with one liar's code, such as `expired`. TypeScript said `unreachable`. | Only `not_found` and `pruned` needed f+1. | Every code does but `behind`, which is about the node itself. A code about expiry is an invalid answer to a lookup, from a relay too. | `TestALookupTakesNoVerdictFromOneLiar` |
| One relay said `pruned` at the head of an idle feed. Over 30 s later, a blip of the good relay ended Go's `Follow`. TypeScript needs all relays. | The 30 s ran while nobody had anything to give. | They run only while the feed is said to be past the position. | `TestARelayCannotHavePrunedWhatIsYetToCome` |
| `verify` called a true receipt of a later epoch "NOT a valid receipt". | Every error had those words. | It says that it cannot tell, and still fails. | `TestVerifyCannotTellOfACommitteeThatItDoesNotKnow` |
| A follower forwarded a POST with `forward=false`, with no `Tidewater-Fairness` header. | The header went by the query. | A follower always sends it. It still forwards: it has no lane, so the transaction would otherwise be lost. | `TestAFollowerAlwaysSaysThatItForwards` |
| `/v1/feed?from=` answered from 0. | An empty parameter counted as absent. | It is `malformed`, for every number and boolean. | `TestARequestThatCanBeReadInTwoWaysIsRefused` |
| After a move to a balancer, a Go client could prefer the doors behind it. | It remembered that the old address had been listed. | A move forgets that, as in TypeScript. | `TestANewAddressThatIsNotListedComesFirst` |

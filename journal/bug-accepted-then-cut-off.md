# A 202 from an operator that was cut off came to nothing

| | |
|---|---|
| Found by | A model tester of records. |
| How it showed | An operator that had just lost its peers answered ten POSTs with `wait=false` with 202. It came back after their expiry. None was ordered, and nobody was told. |
| Cause | A 202 said only that one operator had admitted the transaction, and an operator takes up to 2 s to learn that it is cut off. Its later `expired` had no caller to go to. |
| Fix | The 202 waits until 2f+1 lanes have acknowledged the segment that lists it, so that cuts must take it, and is not given past the expiry. A follower hears no such thing, and waits for the position. After 3 s the answer is `timeout`, which may be retried. |
| Test | `TestWhatACutOffOperatorAcceptsWithoutWaitingIsOrdered`, `TestAPostThatDoesNotWaitIsNotAcceptedWhileOnlyThisNodeHasIt` |
| Cost | A 202 takes a round trip among the operators, up to two ticks and up to 50 ms. A caller that posts one at a time is slowed by that much. |
| Tried and failed | Nothing. No rule can order the transaction afterwards, since the ledger has passed its expiry. |

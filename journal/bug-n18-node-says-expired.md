# A node called an ordered transaction expired

| | |
|---|---|
| Found by | Model testers of the Go client, of the web client and of the record. |
| How it showed | A resend after the expiry, without the receipts flag or with `wait=false`, got `expired` from nodes that held its receipt. A trader who believes that signs again and trades twice. |
| Cause | The desk looked an expired ID up only when a receipt was asked for. It also said `expired` at once, while a copy that had come in time could still be on its way through the order. |
| Fix | Every expired ID is looked up. The refusal waits until the node's feed is a deadline past the expiry, and a node that is not ready or lacks that part of the feed says that instead. A door that refuses unchecked still says `busy`, which claims nothing. |
| Test | `TestAnOrderedTransactionIsNotCalledExpiredWhateverTheFlags`, `TestANodeThatCannotKnowDoesNotSayExpired`, `TestExpiredIsNotSaidWhileTheFeedMayStillOrderIt`, `TestAPostThatDoesNotWaitKnowsWhatWasOrdered` |
| Cost | Each operator now looks up, and may send a receipt for, each expired resend. The refusal of one that has only just expired comes up to the feed's lag and 300 ms later. Neither was measured. |
| Tried and failed | Nothing. |

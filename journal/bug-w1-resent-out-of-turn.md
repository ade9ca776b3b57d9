# A resend put an order behind its own cancel

> **Replaced** by [Format 1's order is kept by the client alone](format-1-order-in-clients.md).

- **Found by** a model tester from outside (W1), and by the author of the rework, who had allowed what was left of it in the manual (R2).
- **How it showed.** The rework keeps the order of the calls on every connection. But when operators or a relay refused an order and admitted its cancel, the client sent the order again 3 s later, or to the next relay. It was then ordered after the cancel, with no error. In an overload that was [24% to 83% of all slips](own-order.md#overload).
- **Cause.** A resend looked only at its own transaction. And Go went on writing to operators that had been behind for the order, so they got the cancel first when they recovered.
- **Fix.** In both clients, for each account:
  - A transaction is not sent again once a later call has a position, or was admitted by a relay, or by more than f operators, that refused it. Its caller gets the refusal, or `ErrOvertaken`, after all nodes have been asked for its receipt.
  - A receipt whose position breaks the order of the calls is marked. The unmarked ones are always in order.
  - In Go too, operators that were behind for a transaction get it again before anything newer, if they are more than f.
- **Tests.** In `client/order_test.go`, `TestAnOrderIsNotSentAgainBehindItsCancel`, `TestWhatARelayRefusedGoesToTheNextOnlyInItsTurn`, `TestOperatorsThatWereBehindForAnOrderGetItAgainBeforeItsCancel` and `TestTheCallerIsToldOfPositionsOutOfOrder`. `order.test.js` has the same.
- **Cost.** A transaction that has lost its turn is not resent until its expiry, so its caller must decide. A resend may wait 500 ms for refusals that are on their way, and so does all behind it on that connection. Each call costs a look-up of its account. Not measured under load.
- **Tried and mended.** At first every transaction ended 2 s after a later receipt had had all nodes asked. On starved cores that ended some which had been ordered in their turn, in 5 runs of 30 of the test of doors. Now only those end early that were refused or forwarded: `TestALateReceiptIsAwaitedThoughALaterOneHasCome`.
- **Why by account.** A follower forwards for many. With one line for all, a node could drop one account's transaction for good by passing another's on.
- **Since then** operators [keep the cancel waiting](bug-r2-own-order-slips.md), so only a relay's refusal, or a later position, costs a transaction its turn.

# One trader could evict everyone's orders

**Found by** a model tester, by reading.

**How it showed.** 10,000 one-lot quotes and a `cancel all` emptied a side.

**Cause.** A full side dropped its worst order, so that junk could not shut a market.

**Fix.** No order is pushed out of a side's first 10,000 places. While those are taken, later orders compete by price for 10,000 spare ones.

A limit for each owner fails, since keys are free. For the same reason, a bounded side must refuse or evict somebody who looks honest. So a flood that first fills the safe places, and stays, can still evict the orders that came after it (`TestAFloodThatStaysEvictsLaterOrders`). Only fees or passes would deter that.

**Cost.** It is one of [the new rules](changing-a-venues-rules.md). A side can hold twice as many orders.

**Test.** `TestAFloodPushesOutNoOrderFromBeforeIt` and `TestAFullSideGivesUpItsWorstSpareOrder`.

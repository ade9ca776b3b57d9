# A flood that had left could come back and evict an older order

| | |
|---|---|
| Found by | A model that checked the arguments for the book's open bugs, and had written none of them. |
| How it showed | An order came while a flood had a side's safe places. The flood cancelled all, and left the order alone on its side. A second flood then took the safe places, and evicted it. |
| Cause | An order that had a spare place never got a safe one. |
| Fix | Before a new order rests, the best spare orders take the safe places that are free. |
| Test | `TestAFloodThatHasLeftEvictsNoOrderWhenItReturns`. On a feed of five real operators, the books of 0.7.0 and of before the fix dropped the order, and the new one kept it. |
| Cost | None that matters: each order is promoted at most once. The oldest would be fairer than the best, but finding it takes a second index. |

## The three arguments, checked

**[A flood that stays](bug-flood-evicts-the-book.md) holds, but proved less than it claimed.** It shows that some order is refused *or* evicted, and only eviction takes back a `resting`. A book that only refuses is possible. But 10,000 orders at absurd prices then shut a side for good, which is worse. Preferring keys by age stops only floods that are younger than their victims, and shuts out every newcomer.

**[Choosing late between a taker and a later order](bug-later-order-beats-cancel-of-held-quote.md) holds.** Each order has a last moment for its cancel, and today the two are equal. The entry missed that the later order's could be one delay after the taker's. That passes the test. But the later order then has a free look, for a whole delay, at any quote that crossed one lot. The trick also gains its trader nothing over a bid that rested at the quote's price, which would have bound the quote as a taker. Only order types would tell the book which of the two is the quote.

**[Steering](bug-taker-backs-out.md) holds.** Two more cures fail. If a taker waits again only once, a second decoy steers it then, or kills it. If it waits on the book and keeps its turn, nobody overtakes it, but k decoys still hold it for k delays. Makers that replace their quotes would do that all the time.

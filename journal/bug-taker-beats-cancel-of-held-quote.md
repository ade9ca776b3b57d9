# A taker beat the cancel of a held quote

**Found by** a model tester (`taker-beats-cancel-of-held-quote`).

**How it showed.** An offer of 100 crossed a bid of 1, and so was held. Its other 99 then rested, and a later taker filled them, although the cancel had come well within that taker's delay. That happened in 30 of 30 races, and with switches too.

**Cause.** The cancel of a held order went to the end of the queue, behind all takers and not just its own. There was a second way to the same fill. A bid that came during the hold rested at once, and the offer then took it, even if the cancel had come before that bid.

**Fix.** What is left of a cancelled taker is cancelled as soon as it is released. In the book, it trades only with orders from before it. The cancel's place in the queue is found through an index that is not saved, so the tables' layout is unchanged.

**What was left.** A bid that came at 180 ms was still taken at 200 ms, so a cancel at 240 ms was late. That has [its own entry](bug-later-order-beats-cancel-of-held-quote.md).

A maker that never wants to take needs an order that is refused if it crosses. The book has none.

**Cost.** It is one of [the new rules](changing-a-venues-rules.md). A trader can now withdraw a held order from makers that came after it. Those are protected by its delay as before. With that index as a Go map, the book of 2,000 accounts lost a tenth of its speed. As a slice it took 1.09 to 1.31 million calls a second, against 1.17 to 1.37 million for 0.7.0, in four alternating runs on three busy cores. With 2 million accounts, both varied from 0.5 to 1.1 million, and neither led.

**Test.** `TestNoTakerBeatsACancel` is a seeded property over orders, four delays, lags, `cancel all`, switches and restarts. `TestTheRestOfACancelledTakerIsCancelledOnce` has the tester's case.

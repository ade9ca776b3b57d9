# A later order beat the cancel of a held quote

**Found by** the model that made [the first fix](bug-taker-beats-cancel-of-held-quote.md). A model tester showed it on five operators.

**How it showed.** An offer of 100 crossed a bid of 1, and was held. A bid for 99 came 150 ms later, and the offer's cancel 150 ms after that. The cancel lost 10 of 12 races.

**Cause.** At its release, a taker also took the orders that had come while it was held. Those had had no delay.

**Fix.** Two orders trade only once the later one has had its delay. What is left of a taker rests at its release, even if it crosses later orders. `Revisit` gives it a second turn in the takers' queue, at the time of the last entry, and the book is uncrossed then. Either order can be cancelled until that turn. Each release uncrosses the book first, as far as it may, so that no later taker gets a maker first. The tables' layout is unchanged. The cancel now lost none of 12 races, and all 12 traded without it.

| Cure, all argued | Why not |
|---|---|
| Hold every order that crosses a held one | A new quote that meets a waiting taker could not be cancelled, which is the usual case. |
| Hold the rest again, off the book | It never trades with a maker that replaces its quote every 100 ms. On the book, it makes the next quote a taker, which is bound. |
| Take the later orders off the book for a delay | Any held order could hide new quotes from other takers. |
| Fill at once, and void the fill if the cancel comes | The taker gets a last look at every new quote. |
| Match each later order when its own delay ends | The rest would take an older, worse price while a better one is on the book. |

**What is left.** Neither order is bound, so each trader can choose late whether to leave it there (`TestATraderChoosesLateWhetherToTakeALaterOrder`). No rule removes that for both: each one's last cancel would have to come a delay after the other's. Under 0.7.0 a taker had that choice through a decoy, which it still has.

**Cost.** It is one of [the new rules](changing-a-venues-rules.md). A taker whose maker has moved waits for two delays. If that maker moves again, the taker is filled at its own limit, and not at the quote. A folder of 0.6.0 in which a taker met a later order needs `-keep-results`. The book of 2,000 accounts took 1.11 to 1.42 million calls a second, against 1.09 to 1.31 million before, in four alternating runs on three busy cores.

**Test.** `TestWhatIsLeftOfATakerWaitsForTheDelayOfALaterOrder`. `TestNoTakerBeatsACancel` now also checks each trade against the later order's delay, and that no book stays crossed.

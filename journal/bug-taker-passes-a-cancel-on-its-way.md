# A taker passed a cancel that was still on its way as a short stall ended

| | |
|---|---|
| Found by | The seeded test of [cancels through any stall](cancels-through-any-stall.md), in 1 of 1,500 seeds |
| How it showed | In seed 269 the maker was 199 ms away, and sent 20 ms before a pause of 252 ms ended. Aimed at that moment, with a maker 280 ms away, takers won 6 of 12 races. |
| Cause | The block that ends a taker's delay is usually final a whole delay after the taker, and that time covers the cancel's way. After a stall the two came together. |
| Fix | An operator dates a mark after each earlier block with calls by as far as the watermark has moved since that block, up to 300 ms. No agreed rule changes, since a later mark is always true. |
| Test | `TestACancelThatIsOnItsWayAsAStallEndsGoesFirst`. The seeded test no longer excuses the case. |
| Cost | In the simulated study of takers, medians rose by at most 20 ms. On five real operators up to 150 ms apart, at 20,000 calls a second, one pair of runs gave 0.90 s before and 0.97 s after. |

The first idea was to date every mark later by as far as its own block moved the watermark. That would cost each taker on a quiet feed up to 200 ms, and was not tried.

Operators do not know a venue's delay, so the wait needs a bound. A maker that is over 300 ms away, one way, can still lose like this after a stall of the leaders alone. The bound is [now 2 s](spells-that-recur.md#the-rule).

# A taker passed a far maker that was cut off in stall after stall, so every spell now gives makers their whole time

This replaces the rule of [spells that recur](spells-that-recur.md), and settles what [its fix](bug-stalls-cut-a-makers-way-back.md#what-is-left) left.

| | |
|---|---|
| Found by | A model tester of that rule. We had brought it in ourselves, to let takers go on while stalls recur. |
| How it showed | Five real operators paused for 600 ms, four times, with 3.5 s between. Six makers, 280 ms away, lost their connections unseen each time. Takers passed 12 of 12 cancels. |
| Cause | The first stall gave makers over 5 s. A later one gave them 3.25 s if it showed harm, and nothing if it did not. But a way back that is cut begins again, and takes about 1.5 s and five round trips. |
| Fix | There is one wait, and every spell starts it again. The waits for each spell, and their four ways of being set back, are gone. The same run then gave 0 of 12. |
| Test | `TestACancelGoesFirstThoughItsMakerIsCutOffInStallAfterStall` is no longer expected to fail. It now draws makers up to 350 ms away, with and without other clients. Takers won 8 of its 13 races before, and none of 301 after. |
| Cost | Stalls of 300 ms or more at over f operators hold takers until one leaves about 6 s of calm. That was 3.25 s, or none if they showed no harm. |

A door that is full cuts no connection, and clients offer a refused cancel again within 500 ms. So its wait is now 2.5 s shorter, unless it stays full. On five real operators, 160 well signed cancels of 1,024 accounts came at two of them every 7 s. The settled time trailed by over 2 s for 52% of one run before, and for 16% after.

No wait is to blame for `TestLargeBundlesAtTwoOperatorsOfFiveHoldNoTaker`. There the two flooded operators run out of processors, the feed falls behind, and within 4 s all five are unready and refuse every cancel. Takers must then wait. The cure lies in what a door spends on such a flood.

## No rule gives both

Let stalls of length L recur for ever with gaps of G. Let T be the time for which operators wait for makers after a single stall.

1. Take a maker whose way back is longer than G and shorter than T. Each stall silently ends its connections and dials. It keeps sending, so the promise covers it: after one stall it would be in time.
2. Its cancel never arrives. Its dials and questions may, but so may those of a stranger or of a maker that then gives up.
3. Take the same run, with such a client in the maker's place. Operators see the same in both.
4. So a rule that releases takers in the second run passes a cancel in the first.

Takers can therefore go on only if G is at least T, or no maker has a way back between the two. The way back is at least a second and grows by ten times the distance, so there is one for any G that matters. This needs no more than f+1 operators to stall, since an outage at their site can cut a maker off too.

## The tests that had to change

- `TestTakersGoOnAndPassNoCancelThoughShortStallsRecur` first demanded that takers go on with gaps from 1.6 s, and then from 3.6 s. By the argument above both forms demand that a cancel be passed. It keeps its draws. Each now runs twice: its stalls end after 11 s, and then they never end but leave 6.5 s or more.
- `TestTakersGoOnThoughTwoOperatorsPauseBrieflyEveryFewSeconds` paused every 4 s, and now does every 7 s. Its old form is `TestTakersGoOnThoughTwoOperatorsPauseEveryFourSeconds`, which is expected to fail. In three of the eight lost races, just two operators paused.

## Other designs, all only argued

| Design | Why not |
|---|---|
| Make clients faster, and keep 3.25 s | It moves the edge from 160 ms to about 300 ms, and a later stall is still weaker than the first. |
| After a stall, ping the connections that have traded | A maker that is dialling has none. One that has gone leaves a wait that the next stall must restart. |
| Let a stalled operator follow the marks of 2f+1 others | It frees takers while up to 2f stall. But an outage can cut a maker off together with those. |

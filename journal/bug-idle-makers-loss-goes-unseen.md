# Operators did not see an idle maker lose its connection

| | |
|---|---|
| Found by | A model tester of [the rule for stalls](cancels-through-any-stall.md), on real processes |
| How it showed | The operators paused for 400 ms. Six makers lost their connections, and their next dials hung. Takers passed 6 of 6 cancels, but none if the makers had sent anything on those connections. |
| Cause | A door told its desk of a stream's end only if the stream had sent something. A maker that has reconnected since its order has not. Earlier runs hid it, since a taker lost its connection too. |
| Fix | A door tells of the end of every WebSocket. A door of 0.7.0 keeps the fault until it is upgraded. Takers then passed 0 of 6. |
| Test | `TestTheDeskLearnsThatAConnectionHasEndedThoughItSentNothing` |
| Cost | One event for each such end. More short stalls count as breaks. |

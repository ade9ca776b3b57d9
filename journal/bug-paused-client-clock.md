# A client that was paused took the operators' clocks to be behind

| | |
|---|---|
| Found by | A model, by reading, while it mended [the follower's clock](bug-follower-clock-runs-ahead.md). Neither client's clock can run ahead in that way. |
| How it showed | In a test only. Heads that wait in a socket while the program is paused are dated when they are read. An idle client gets no later ones, so its next transaction would expire that much sooner. |
| Cause | Each node's clock was read from its last Head alone. |
| Fix | In both clients, a Head that is over 1 s short of what the last one and the stopwatch give is not believed, until Heads have said so for 2 s. |
| Test | `TestHeadsThatWaitedOutAPauseLeaveTheClockRight`, and `clock.test.js`. |
| Cost | A node's clock that is really set back is believed 2 s later. |
| Left | A machine whose stopwatch stops while it sleeps cannot tell. Its first call may be refused as `expired`, which renews the reading. |

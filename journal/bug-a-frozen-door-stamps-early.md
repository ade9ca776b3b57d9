# A door that had been frozen with its clocks stamped early

| | |
|---|---|
| Found by | The model that made [the lane wait 1 s for a door](bug-a-stall-lists-out-of-turn.md), by reading. That change caused it. |
| How it showed | On simulated time, what a door read after a freeze of 950 ms passed what another had read 945 ms earlier. |
| Cause | The lane was still waiting at the time of the freeze, and the door's stopwatch said that its new frames were from then. Only the next round trip ended the link. |
| Fix | A batch that comes over 100 ms later than usual puts its door in doubt, and the lane waits as if it were silent. A batch that comes in time ends the doubt, since a stopwatch cannot gain what it lost. So do two fresh round trips, for a link that stays slow. What is in doubt when the link ends, or the lane stops waiting, is turned away. |
| Test | `TestWhatADoorReadsAfterAFreezePassesNothing`, `TestNoFrameIsTurnedAwayForADelayThatTheLaneWaitsOut` |
| Cost | The door link is version 4, with 8 more bytes a write. After a stall, frames wait until the link's queue has cleared. A link whose delay jumps by over about 330 ms and stays there has frames refused until two round trips are over. Not measured on real processes. |
| Left | A freeze that is shorter than 100 ms, plus the delay that the link had already, is not told from that delay. Stamps are then out by its length for a second, as after a change of route. |
| Ruled out | Going by the echo alone. It includes the time since the door last heard, so an old one looks fresh once the freeze's length has passed again. The door now also says what it last heard. |

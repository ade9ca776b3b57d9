# A stall of a door or a core let a later transaction pass

| | |
|---|---|
| Found by | The witness's `pairs`, with seed 3692016680 on too few cores, in two runs. A model traced it. A model tester of the record found the pause of the cores too, where 7 of 1,123 and 26 of 2,210 races were lost. That script now loses none of 2,315. |
| How it showed | Every operator had read A before B was sent, and B took an earlier batch. In the simulator, 200 ms of silence at a door does it every time, and so does pausing the cores for as long. |
| Cause | The lane stopped waiting for a separate door after 100 ms of silence, and listed its frames out of turn when they came. A core that had been paused took its own pause for its doors' silence. The promises excused the first case by counting the operator among the f. |
| Fix | No frame is listed out of turn. The lane waits 1 s for any door, and refuses as `behind` what it has passed. A core that wakes from a longer pause first reads its links. A door whose core does not hear it answers no probe, so that its clients move before then. A door whose stopwatch has stood still loses its link, since its frames would seem older than they are. |
| Test | `TestNoStallOfADoorOrACoreLetsALaterTransactionPass`, `TestTrapASlowDoorCannotHoldTheLane`, `TestADoorThatItsCoreDoesNotHearAnswersNoProbe`, `TestADoorIsToldHowLongItsCoreHasNotHeardIt`, `TestAStopwatchThatStoodStillIsToldFromALinkThatWasHeldUp` |
| Cost | If doors hang at more than f operators, receipts stop once for up to 1 s, where they were 100 ms late. A killed door costs nothing. Not measured at scale. |
| Left | The longer wait let [a frozen door's frames pass others](bug-a-frozen-door-stamps-early.md), which is fixed too. |
| Ruled out | Refusing after 100 ms. One lost packet on a link is 200 ms of silence, and a starved machine would refuse a light load at all its operators at once. |

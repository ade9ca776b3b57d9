# Other clients' bursts let a later transaction pass an earlier one

| | |
|---|---|
| Found by | A model tester of the record. |
| How it showed | With no fault, six clients sent 4,096 transactions each. A trader's first frame, which all five operators had read 10 ms before a rival's was sent, landed in a later batch, in 8 rounds of 8. |
| Cause | New connections are checked in a queue of their own, and the lane waited only 100 ms for any frame. A burst that had only just come was not shed, since no frame in it was old yet. |
| Fix | The lane waits up to 1 s for a door that is at work, and 100 ms only for a separate one that is silent. A door refuses all while it has 500 ms of checks in hand. Votes still wait 100 ms at most. |
| Test | `TestNoFrameIsPassedWhileItsDoorSaysThatItIsCheckingIt`, `TestTheDesksOwnDoorIsWaitedForThoughItIsSilent`, `TestABurstIsShedOnceItsChecksWouldOutlastTheLanesWait` |
| Cost | A burst now delays everybody by as long as its checks take, and on five operators that share four cores it gets some bystanders `busy`. A frame that a door holds for over 1 s can still be passed. |
| Tried and failed | Judging every door by its silence still failed in 2 runs of 5: a starved process kept its own door quiet for 100 ms. Refusing each late frame was ruled out, since a slow machine would then refuse a trickle. |

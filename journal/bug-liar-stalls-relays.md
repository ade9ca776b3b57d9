# One liar stalled relays, and so more than doubled its tilt

| | |
|---|---|
| Found by | A model tester of liars, on real processes. |
| How it showed | A liar listed each planted transaction a second early, without its body. Relays then took about 280 ms even within a city, so its client could stagger its sends further. It overturned leads of 71 ms among five operators and 31 ms among nine. |
| Cause | A want went to one holder. A later one was asked only if it would answer before that one, and the liar chose how slow it seemed. |
| The same mistake | A liar that was nearest was asked alone. One could use up the budget for hedges, the run's twelve tries, or its own allowance of relays or wants, and an honest lister then waited on those. It could name one run of an honest lane's long segment, which then seemed wanted already. And an honest peer that was asked before it had a body was taken for slow. |
| Fix | The two best holders are asked at once, and no holder's delay sets how long another waits. A further lister states the want on its own word, and starts the tries again. |
| Test | `TestASilentHolderDoesNotDelayAnother`, `TestAPeerIsNotTakenForSlowOrTriedBecauseItWasAskedTooEarly`, `TestALiarThatListsARunFirstDoesNotDelayItsRelay`, `TestALiarThatNamesARunFirstDoesNotKeepALongSegmentWaiting` |
| Result | The tester's attack, in one run each of 40 to 45 races: the longest lead overturned fell from 67 ms to 24 among five operators, and from 33 to 16 among nine. A run of nine on starved cores reached 25. The tester got 29 and 11 with no stall. |
| Cost | Up to 1,024 transactions a second are fetched twice. Past that, an overdue want can go to its second holder up to 0.5 s sooner than before. Not measured under load. |
| What is left | The second requests are rationed, since they would worsen a flood. A liar that has about 500 transactions a second fetched can use the ration up, and so can heavy loss. The honest holder is then asked after 1.25 of its own round trips and 20 ms, or after 0.5 s if hedges are used up too and its answers have been late. [The figures](../docs/fairness.md#tilt) include the first case. |
| Tried and failed | A ration for each peer: an operator that hears no client asked for 14% more frames than there were. Asking a new holder only if it would answer before the want is overdue: a liar could still add a round trip to every relay. |

# A door's stamps stayed early

| | |
|---|---|
| Found by | A model tester of doors. |
| How it showed | After a door's machine was suspended for 0.5 s, or its route got 40 ms longer, 30 of 30 pairs with a lead of 20 ms were overturned, with every operator `ready`. By the code it lasted 5,000 times as long as the error. |
| Cause | The desk's estimate of a door's stopwatch could rise by only 200 parts in a million, and a longer round trip was subtracted from the old estimate. |
| Fix | Every half second the quickest batch and the quickest round trip are read together. They replace the estimate if they are as exact, or if they rule it out. Congestion does neither. |
| Test | `TestStampsAreTrueSoonAfterADoorsStopwatchOrRouteChanges` |
| Cost | None measured. Stamps can still be out for up to a second after the change. |
| Tried and failed | Nothing. |

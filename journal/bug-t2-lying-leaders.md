# Five lying leaders in a row took 7.8 s

| | |
|---|---|
| Found by | The project's own measurements, after which release 87afc58 documented it. |
| How it showed | After a partition, five liars that led in turn and proposed empty cuts kept output from being current for longer than the promised 5 s. |
| Cause | The outage passed for load and left slack, which each liar could spend again. |
| Fix | An outage is one gap, and a leader that fails spends the slack. The five share one renewal. [Patience](bug-n12-patience.md) that a congestion raised ends with it. |
| Test | `TestFiveEmptyLeadersInARowAfterAnOutage` (4.3 to 4.6 s in simulation), `TestFiveEmptyLeadersInARowGainOneRenewalBetweenThem` |
| Cost | Not measured. |
| Left | Each liar costs about 0.8 s at the default tick, so more than five, or a longer tick, can still pass 5 s: `TestFEmptyLeadersInARowStopOutputForUnderFiveSecondsAtALongTick`. Shorter limits would replace honest leaders. |

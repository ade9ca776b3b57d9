# Five lying leaders in a row took 7.8 s

| | |
|---|---|
| Found by | The project's own measurements, after which release 87afc58 documented it. |
| How it showed | After a partition, five liars that led in turn and proposed empty cuts kept output from being current for longer than the promised 5 s. |
| Cause | The outage passed for load and left slack, which each liar could spend again. |
| Fix | An outage is one gap, and a leader that fails spends the slack. The five share one renewal. [Patience](bug-n12-patience.md) that a congestion raised ends with it. A new leader needs no tick to take what was waiting, so until it has, a long tick does not lengthen its limit. |
| Test | `TestFiveEmptyLeadersInARowAfterAnOutage` (4.3 to 4.6 s in simulation), `TestFiveEmptyLeadersInARowGainOneRenewalBetweenThem`, `TestFEmptyLeadersInARowStopOutputForUnderFiveSecondsAtALongTick` (6.1 s before and 4.1 s after, at 100 ms), `TestAnHonestSuccessorKeepsItsSeatAtAnyTick` |
| Cost | At a long tick, an honest successor that is slow to begin is replaced sooner. Not measured. |
| Left | More than five liars, or a tick well over 100 ms, can still pass 5 s: `TestEightEmptyLeadersInARowStopOutputForUnderFiveSeconds`. A liar is known only once it has had its turn, any fixed order can begin with f of them, and a turn takes some round trips. So no fixed bound holds for every f. Leaders drawn by lot would make it unlikely, but need a lot that no leader can choose, and give up the central seat. |

These are the pauses under f such leaders, from one seed of the package's simulation.

| Tick | 150 ms | 200 ms | 250 ms | 500 ms | 1 s |
|---|---|---|---|---|---|
| Five operators | 1.3 s | 1.5 s | 1.5 s | 2.9 s | 4.7 s |
| 21 round the world | 4.4 s | 4.5 s | 4.97 s | **8.6 s** | **15.1 s** |

`TestFiveEmptyLeadersInARowStopOutputForUnderFiveSecondsAtAnyTick` is expected to fail. At 1 s, the first liar alone uses nearly all of the 5 s. A cure would have to judge leaders between ticks, and was not built.

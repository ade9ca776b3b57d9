# Five lying leaders in a row took 7.8 s

| | |
|---|---|
| Found by | The project's own measurements, after which release 87afc58 documented it. |
| How it showed | After a partition, five liars that led in turn and proposed empty cuts kept output from being current for longer than the promised 5 s. |
| Cause | The outage passed for load and left slack, which each liar could spend again. |
| Fix | An outage is one gap, and a leader that fails spends the slack. The five share one renewal. [Patience](bug-n12-patience.md) that a congestion raised ends with it. A new leader needs no tick to take what was waiting, so until it has, a long tick does not lengthen its limit. |
| Test | `TestFiveEmptyLeadersInARowAfterAnOutage` (4.3 to 4.6 s in simulation), `TestFiveEmptyLeadersInARowGainOneRenewalBetweenThem`, `TestFEmptyLeadersInARowStopOutputForUnderFiveSecondsAtALongTick` (6.1 s before and 4.1 s after, at 100 ms), `TestAnHonestSuccessorKeepsItsSeatAtAnyTick` |
| Cost | At a long tick, an honest successor that is slow to begin is replaced sooner. Not measured. |

## Long ticks

Model testers then found that a long tick broke the 5 s, and the 3 s of proofs of never. These were the pauses under f such leaders, from one seed of the package's simulation.

| Tick | 150 ms | 200 ms | 250 ms | 500 ms | 1 s |
|---|---|---|---|---|---|
| Five operators | 1.3 s | 1.5 s | 1.5 s | 2.9 s | 4.7 s |
| 21 round the world | 4.4 s | 4.5 s | 4.97 s | **8.6 s** | **15.1 s** |

At 1 s, the grace of 2 s and one tick already use up the 3 s, with no liar. So no limit on leaders can cure it while operators report that seldom.

**Fix.** Edition 7 takes a tick of over 100 ms as 100 ms. No genesis is refused, and a network that has such a tick gains the promises by approving the edition. It needs an edition because voters of 5e0f9c8c take only two blocks a tick. `TestLyingLeadersInARowDelayNothingByFiveSecondsAtAnyTick` shows it.

**Cost.** Such a network makes up to ten times as many blocks, or five times when idle. 21 operators in one process then took 1.4 cores.

## More liars

After two leaders in a row have failed, the rest of the first f now share 1.2 s of allowance. Each still gets twice the lanes' delay, and the next, which may be the first honest one, gets the full 500 ms. With links of 20 ms and a tick of 100 ms, eight liars of 33 now take 3.4 s, and twelve of 49 take 4.6 s: `TestEightEmptyLeadersInARowStopOutputForUnderFiveSeconds`. The cost is that honest leaders in those places are replaced sooner in an overload. Up to 17 operators, nothing changes.

This is how old the final watermark grew under five liars of 21 round the world, in one seed. A cap of 200 ms was tried first, without the shared allowance.

| The liars' blocks | Tick 20 ms, before | 20 ms | 100 ms | 200 ms, not kept |
|---|---|---|---|---|
| Are empty | 4.0 s | 3.7 s | 4.1 s | 5.0 s |
| Move at half speed | 3.1 s | 2.8 s | 3.2 s | 3.8 s |
| Never come | 4.4 s | 4.0 s | 4.5 s | **5.5 s** |
| Reach too few voters | 4.4 s | 4.0 s | 4.8 s | **5.9 s** |
| Are certified, but too few can commit | 1.8 s | 1.8 s | 3.7 s | **5.9 s** |

## What is left

**No fixed time holds for every f.** Agreement without chance needs f+1 rounds in the worst case. Among 125 operators, 32 one-way delays of 163 ms pass 5 s. Here a liar's turn costs about five such delays: three in which an honest leader would have had a block certified, and two to agree on leaving. So eight liars already pass 5 s on links of 120 ms. The bound does not excuse that case, whose cure is just not built, and `TestEightEmptyLeadersInARowStopOutputForUnderFiveSecondsOnLongLinks` is expected to fail. Leaders drawn by lot would make a long row unlikely. That needs a lot that no leader can choose, such as a threshold signature, and was not built.

**A proof of never waits for the same leaders.** It needs a final block past the expiry, or the call might yet be ordered. So a row of liars that stops output for 4 s puts it off by as long, and it misses its 3 s. `TestFiveEmptyLeadersInARowLeaveTimeForAProofOfNever` is expected to fail.

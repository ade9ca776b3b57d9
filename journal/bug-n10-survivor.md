# What one operator admitted died when the watermark passed its lane

| | |
|---|---|
| Found by | Model testers of ordering, of records and of disks. |
| How it showed | The one operator that stayed up through an outage had admitted 20,000 transactions. After most outages they were neither ordered nor refused. So it was for an operator that was cut off, or had a slow uplink. |
| Cause | The others' lanes were enough for the watermark, which leapt past every expiry while that lane was being fetched. Nobody told the client, and the operator stayed `ready`. |
| Fix | The rework already refuses what dies as `expired`, and is not ready while blocks leave its lane behind. Now a leader also waits after an outage, for at most 1.5 s, until it has the lanes that were current before. |
| Test | `TestWhatTheOneSurvivorOfAnOutageAdmittedIsOrdered`, `TestAfterAnOutageTheWatermarkWaitsForALaneThatFillsSeveralCuts`, `TestWhatOnlyACutOffOperatorReadIsRefusedOnceItHasExpired` |
| Cost | An outage ends 0.5 s later if an operator does not return, and up to 1.5 s later if its lane is slow. In 400 simulated runs the 99th percentile stayed at 2.2 s, and the worst went from 2.8 s to 3.6 s. |
| Tried and failed | No rule can order what f or fewer admitted while they are cut off past its expiry: the others cannot tell them from dead ones, must go on, and then forget the IDs that would show a repeat. A caller that takes a 202 and leaves is therefore [not told](bug-accepted-then-cut-off.md). |

## It came back with edition 8

Format 1 now [dies by the horizon](one-horizon.md) too, and the outside check `survivor-drops-admitted` failed three runs of four on busy processors. No promise covers these calls, since one operator received them and promise 4 needs f+1. Each was refused as `expired` afterwards. The check reads its refusals only before the others return.

The first guess was the leader's 1.5 s. A log of each block showed that the lane always came in time. The calls died in their **grace**, 0.5 to 0.9 s after the block that read them:

- The first cut's watermark was 0.8 to 1.6 s old, and the next blocks caught up at once. That used up most of the 1 to 2 s.
- An operator that had just started relayed nothing on one lane's word until a new block was final, up to 0.5 s later still. It then had 20,000 signatures to check.

| | |
|---|---|
| Fix | Such an operator relays as soon as its lanes allow the new block. From edition 8 the block that ends an outage also begins the period again, so the grace is always the 2 s that it could be before. A period begins again only once, so a run of outages pins no horizon. |
| Test | `TestSlowOperatorsRelayWhatTheOneSurvivorOfAnOutageAdmitted`, `TestRelaysBeginOnceTheLanesAllowABlockAfterAnOutage`, `TestWhatExpiresInAnOutageHasTwoSecondsToBeRelayed` |
| Rejected | A grace of 3 s after an outage. A liar's planted call would then delay proofs of never past their 3 s. |
| Left | Operators that need over about 2 s to check and relay all of it still lose the rest, which is [a limit](../docs/known-issues.md#limits). |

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

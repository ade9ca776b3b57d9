# A replay took an account over its limit

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | After a blackout, 31 transactions got `rate_limited`, of an account that sent at half its limit. |
| Cause | Both clients replay at twice the speed and skip quiet stretches, which comes to about three times for a sender of bursts. Neither knew of the limit. |
| Fix | A replay slows, to as little as 1.5 times, to keep each account to three quarters of the limit. If no account of the backlog was made at over 90% of the limit, it slows further to keep to that. |
| Test | `TestAReplaySlowsToKeepEachAccountWithinItsLimit`, and in TypeScript "a replay slows to keep each account within its limit". For the second rule, `TestAReplayTakesNoAccountOverItsLimit`. |
| Cost | An account that sends over 7,500 a second takes up to twice as long to catch up, by the pace alone. Refusals are fewer, not gone: in one run each of six blackouts of 4 s, the tester's account had 30 in place of 2,927. A backlog that is about to expire still goes at once. |
| Tried and failed | A pace that never passes the limit was thought through and dropped: an account near it, or with a larger reserved rate, would never catch up. |

# A call that arrived at its expiry was passed

> **Replaced** by [Nodes keep no order for format 1](no-order-in-nodes.md).

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | A client's line dropped for 11 s. In the replay over 600 calls passed an earlier one, with no liar or relay. The swaps were marked. |
| Cause | The nearest operator read the call in time. The others found it expired, which held nothing back, so they listed the later calls and then relayed it. Any other refusal also stopped holding at the expiry. |
| Fix | On an ordered stream, a refusal stands until 250 ms past the expiry, and so does a call that came only that late. A relay lifts it sooner. A forwarded call that comes late holds nothing: at first it did, and a model tester of doors showed that one stranger could then slow all the users of a follower. |
| Test | `TestACancelWaitsBrieflyForAnOrderThatHasOnlyJustExpired` and `TestAForwardedCallThatHasJustExpiredHoldsNothingBack`. In one run of the tester's script none of 4,165 calls passed another. |
| Cost | A call that reaches every operator just too late holds its stream for up to 500 ms. With one such call a second, 18 of 600 others with 200 ms to live ended with `timeout`, against none before. |
| Left | A relay that takes longer than that can still swap the two, marked, and so can a forwarded retry near its expiry. The tester saw such swaps in overloads on starved cores, which were not run again. |
| Later | The 250 ms gave way to [the final time](own-order-through-a-restart.md). |
| Tried and failed | Not replaying what is about to expire, on paper: it drops calls that would be ordered, and helps no new call with a short life. |

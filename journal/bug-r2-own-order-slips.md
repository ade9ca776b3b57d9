# A cancel passed an order that only some operators admitted

> **Replaced** by [Nodes keep no order for format 1](no-order-in-nodes.md).

| | |
|---|---|
| Found by | The witness, in runs by the model that wrote the rework. The manual was then changed to allow it. |
| How it showed | A later call of one client got an earlier position, round outages and overloads, and under one liar. |
| Cause | [Resends went out of turn](bug-w1-resent-out-of-turn.md). And an operator that refused an order listed the cancel at once, and the order later, as a relay from one that had admitted it. |
| Fix | On an ordered stream, a refusal keeps the later frames waiting at the desk until the refused one is relayed, is admitted after all, expires, or is released by the client, which alone hears from all operators. So no honest lane has a call ahead of an earlier one that gets a receipt. **Still open:** a liar that lists the cancel alone has it relayed by those that refused the order. |
| Test | `TestNoCallPassesAnEarlierOneThatSomeOperatorsRefused`: refusals by desks and lanes, cut connections, and an operator that lies about its refusals. 60 seeds passed; on plain streams 9 of 12 failed. Also `TestALiarBringsNoCancelAheadOfAnOrderThatWaitsForItsTurn`, `internal/door/sequence_test.go`, `TestARefusedCallIsReleasedOnceItHasItsOutcomeAndNoSooner` and `order.test.js`. What is open: `TestALiarBringsNoCallAheadOfOneThatSomeOperatorsRefused`. |
| Cost | After a refusal, the account's next calls wait a round trip and up to 250 ms at that operator, or 1 s more if one operator is silent. With five operators on one core and 20 makers offering 15,000 or 30,000 tx/s, on a very busy machine: no receipt was out of order in seven runs, against 3,400 to 11,000 in each of three before. Receipts were 42,000 to 212,000, against 52,000 to 206,000, and the median wait 0.2 to 2.1 s, against 0.4 to 0.9. The runs are too noisy for more, but in each pair the new one carried less, by a fifth to over a half. Not measured at full size. A new client frame, and version 2 of the door link. Clients of 87afc58 are served as before. |

## Tried and failed

- **Waiting alone helped a liar.** While an order waited at every desk, one operator could list its cancel and have all relay it: 11 of 12 seeds. The replica now lists what waited earlier first.
- **The same for refused orders**, on paper. An operator cannot tell the liar from an honest peer that got the client's Release sooner. It would list orders that all had refused, behind their cancels, with no liar at all.
- **Not relaying the cancel on the word of few**, on paper. One honest operator that the client has not reached makes f+1 listers of five, and any client could stop an honest lane's line of relays.
  Then built, for what waits at the desk: the simulated liar still swapped two calls, and a cancel that one operator alone had listed got no position in time.
- **Refusing the later frames, as in go-back-N**, was not built. A maker would get in about one frame for each round trip, and its resends would hide load from admission.

# After a restart, a client released a call that one operator had admitted

| | |
|---|---|
| Found by | A model tester's check, `restart-swaps-own-order`, once refused calls [got their true outcomes](bug-format-1-ends-on-a-refusal.md). |
| How it showed | Five operators on two cores were killed five times under load. Up to 1,356 format 1 calls were then ordered behind a later call of their account. Nobody lied. |
| Cause | A call that all but f operators refuse is released after 1 s. Just after a start, the last operator may admit it later than that, or its relay may take longer. The others then list the next call first. |
| Fix | While more than f operators are down or behind, and for calls made up to 10 s later, a call keeps its turn as long as any operator has a copy that it did not refuse. It is sent again each second meanwhile. Go and TypeScript do this. Python sends no format 1. |
| Test | `client/sender/outage_test.go`, and "only after an outage does a call keep its turn" in `order.test.js`. |
| Cost | After an outage, a silent operator and an overload together can hold up a connection until the call expires. New calls then end at once as not sent. |

## Why not always

A client cannot tell a slow operator from a silent liar. Frames wait only 2 s behind a refusal, and are then refused themselves. So with any longer patience, one liar could renew one refusal for good. No liar can make more than f operators seem down or behind.

Two other rules failed on paper. Waiting for the agreed time to pass the call has the same flaw. Distrusting an operator whose silence ended in a proof of never fails too, since a liar can list each call at the last moment.

Patience at all times was then tried, by deleting the 10 s. With one operator of five silent or down, a call that the other four refused got no Release and no quick refusal. Five of the clients' tests failed, so it was undone. A budget of patience for each operator would need no outage, but would let one dead operator stop a client at the start of each overload. It was not built.

## Tracing it

A copy of the programs logged each arrival, Release and listing. The machine was very busy.

| Build | Swaps in each run | What the traces then showed |
|---|---|---|
| True outcomes alone | 487 | |
| Patience until the replay has ended | 0, 0, 0, 0, 4, 8, 52, 172 | Operators refused as `behind` while their last Heads said ready. |
| Such refusals count as an outage | 0, 0, 0, 4, 64, 224 | Other clients were still replaying. Go also gave up a replay by the refusals of earlier copies. |
| Patience for 10 s, and the last copy must be refused | 0 in six runs; 48 | A refusal does not say which copy it answers. Another copy still waited at that operator. |
| Never giving up a replay | 0 in six runs | Not kept. One reset in an overload would again stop a client for 9 s. |
| Not giving up one that any operator has held | 0 in five runs; 104 | A new call too was refused by operators at which a copy waited. |
| **Nor any call that one has held** | 0 in all ten runs | |

## Left

In an overload with no outage, a call that one operator admits can still be passed if its relay takes over 1 s. Its receipt is marked. The swaps in [the earlier entry](own-order-through-a-restart.md#left) that come from operators remain too.

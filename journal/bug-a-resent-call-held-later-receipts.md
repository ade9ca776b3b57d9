# A call that was sent again held all later receipts for a round trip

A developer found it at full size. In `panic-five-dead`, a quarter of the clients send a call again after 700 ms. At 150,000 calls a second the median wait was 924 ms, against 606 without those clients. The operators published just as soon.

**Wrong guesses:** that forwarded calls held the order, and that clients shunned their nearest operators. Five operators on one machine showed 25 ms for the first, and none of the second.

## Cause

A client passes receipts on in order, each once all but f operators have confirmed that they read the call. The second copy had a reach of its own, which took a round trip to confirm, though the first copy had long been confirmed. Every later receipt waited behind it. More calls then passed 700 ms, and were sent again, so the delay kept itself up. With f dead it is the round trip to the farthest operator.

## Fix

- In Go, open copies of one ID share the operators that any of them has reached, [unless it was sent after the position](bug-a-repeat-hid-a-mark.md). TypeScript already did so.
- A repeat, whose position was given before it was sent, waits for its mark in a queue of its own, in Go and TypeScript. Its receipt is out of turn anyway. Python cannot send a call twice.

These are five real operators round the world, one of them dead, at 3,000 calls a second. Each cell is one run's p50 and p99 in ms. With no retries they were 526 and 639.

| A quarter send again after | Before | Shared reach | And the second queue |
|---|---|---|---|
| 450 ms | 702, 782 | 530, 668 | Not run |
| 530 ms | 754, 846 | 643, 805 | 516, 616 |

**It costs** nothing, but a repeat's outcome can now come after that of a later call.

The tests are `TestACallThatIsSentAgainJustBeforeItsReceiptHoldsNoReceipt`, `TestARepeatThatAwaitsItsMarkHoldsNoOtherReceipt`, and its twin in `sdk/typescript/test/reach.test.js`.

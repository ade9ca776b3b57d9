# A call that was sent again could lose its `ReachedTooFew` mark

A model tester found it by reading [the fix for resent calls](bug-a-resent-call-held-later-receipts.md). It takes a format 1 call that is sent again between its position and its outcome, and more than f operators that refuse it.

## Causes

- **Go shared a late copy's reach.** Two operators of five refused a call, and one of them took a copy that was sent after the position. The first receipt then had no mark, though that copy had no part in the order.
- **Go forgot an ID too soon.** A call's receipt and its repeat's wait in two queues, and the one that left first could end the other's hearing of refusals. A refused copy then counted once its Tally came.
- **TypeScript kept one reach for each ID.** The repeat's receipt took the place of the first, which then heard no refusal. That is older than the two queues.

The first two were new with that fix, and were shown in the sender's own tests. The third was also shown on five real operators, with proxies that refused the call for two of them.

## Fix

A copy that was sent after the position gives no reach to the others. Every receipt hears refusals until its own mark is known.

**It costs** no wait that the earlier fix saved, since the repeat still takes the first copy's reach.

**What is left:** a copy that the client sends again by itself counts whenever it is read by its expiry, as the manual says. In TypeScript so does a caller's, while the first is open.

The tests are `TestACopyThatIsSentAfterThePositionLiftsNoMark`, `TestARepeatHearsARefusalAfterTheFirstCopyHasEnded`, and one in `sdk/typescript/test/marks.test.js`.

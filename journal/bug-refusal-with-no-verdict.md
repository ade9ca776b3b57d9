# A refusal with no verdict held a whole client

| | |
|---|---|
| Found by | A model tester of the clients. A model tester of answers had seen `ErrNoReceipt` in place of `expired`. |
| How it showed | One call with an expiry too far ahead got most calls of 200 other accounts refused, for up to 40 s. It took a dropped line, or in Go a spare relay that was down. |
| Cause | A client released a refusal only with the call's outcome. After a lost copy it ignored every refusal, even `expired`, since that copy might have been admitted. And Go wanted a refusal from relays that were down. |
| Fix | What is refused as widely as a verdict takes is released after 1 s, outcome or not. `expired` and `expiry_too_far` count after a lost copy, since they hold for it too. Go waits only for the relays that are up. |
| Test | `TestWhatAllRefuseAfterALostCopyIsReleased`, `TestARefusalThatCoversALostCopyEndsTheCall`, `TestASpareRelayKeepsNoRefusalStanding`, and the tests of a lost copy in `order.test.js`. In the tester's scripts no call fails now, where about three in four did. |
| Cost | If the lost copy was admitted and takes over 1 s more to spread, a later call can pass it. That is marked. |
| Later | That was common after a restart, so such a call is now [sent again](own-order-through-a-restart.md), and the first test demands that. |

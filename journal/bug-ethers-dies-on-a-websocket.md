# An ethers program on a WebSocket died in `wait`

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | The network paused for 11 s. The wallet got its hash, and Node then exited past its `catch`. The payment executed. |
| Cause | On a WebSocket, ethers waits by subscribing to `newHeads`, and leaves a refusal unhandled. The gateway had no subscriptions. |
| Fix | The gateway serves `newHeads` while it is current. An idle chain makes no further block, so a wallet must not miss its own. A subscription therefore begins with the latest block, and each header waits 250 ms, for which ethers caches a `null` receipt. |
| Cost | `once("block")` can give a block that was there already. Logs still have no subscription. |
| Tests | `TestASubscriptionGivesHeadsOnlyWhileTheGatewayIsCurrent` and `TestWallets` |

# A transaction that no pass covered held its nonce for as long as the pass had lapsed

| | |
|---|---|
| Found by | What [the fix for a lapsed pass](bug-gateway-trusted-a-lapsed-pass.md) left open. |
| How it showed | One that had its hash, and was too large for the free part, stayed pending. Its nonce could not be replaced, so its account could send nothing through that gateway. |
| Cause | The gateway refused every replacement. |
| Fix | It keeps the transaction until the pass returns. Meanwhile the wallet may replace it, at any price, by one that is covered. That takes its place in the queue on disk, so a crash leaves one of the two. |
| Test | `TestWhatHasItsHashOutlastsAnyLapseOfThePass`, `TestWhatNoPassCoversIsReplacedOnceItsCopyIsLost` and `TestAReplacementThatIsRefusedLeavesTheOldOneToBeSent` |
| Cost | The gateway still sends [a few copies](bug-uncovered-copies-held-back-every-wallet.md), since it may have a reserved rate. If one is on its way, a replacement waits for its outcome, while no other is sent. After 8 s it is refused. |

**The design that lost** (71a17651) gave the transaction up after 10 minutes with no pass. That took back a hash that the gateway had given, and the wallet could not be told. The account was still shut out for those minutes.

After a restart, the last process's copy may still be on its way. Either of the two can then execute, as on Ethereum, and the old one's status is `unknown`.

**On real processes,** four transactions of 60 kB got their hashes during an outage that outlasted the pass. Transfers replaced three in 0.3 to 4.5 s, one of them after the gateway was killed. The fourth executed once the pass was renewed.

**A model that tested it on real processes found two faults,** both mended.

- The nonces behind the transaction could fill its account's room, and the replacement was then refused. It now needs none: `TestAnAccountAtItsLimitCanReplaceWhatHoldsItUp`.
- The replacement was not synced at once. The old one, sent again, was told `not sent`, and executed after a kill. A replacement now holds its account's lock for one sync: `TestNoRestartSendsAReplacedTransactionThatHasBeenRefused`.

Nothing can execute it without a pass: its parts count only at consecutive positions, so the free part cannot carry them one by one.

## A wallet that throws for a payment that executes later

That row has no fix in the gateway. viem gives up 180 s after it began to wait, whatever it is told. A gateway that is cut off for longer cannot know whether its copy was ordered, and cannot recall it. To refuse the hash would only move the error to the send.

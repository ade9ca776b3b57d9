# The gateway ended an ethers program, and served its batches one send at a time

> **Partly replaced** by [A gateway keeps what it gave a hash for, and says "pending" only when it knows](gateway-queue.md). The gateway now resends from its disk, with no limit of ten minutes.

**Found by** a model tester, with an unchanged ethers on real processes.

## A failure after the hash

A gateway was cut off for 11 s. It gave the hash after 8 s, and the copy later ended as never. `eth_getTransactionReceipt` reported that as an error. ethers polls outside the caller's promise, so Node died despite `try` and `catch`.

The receipt is now null, as on Ethereum. That alone would leave the wallet waiting for ever. So once the gateway has given a hash, it keeps the nonce and resends lost copies in order, each second for 10 minutes. That includes later nonces that were skipped behind a lost one.

**Cost.** A program that read the failure from the receipt must ask `tidewater_getTransactionStatus`. A transaction can execute up to 10 minutes after its hash was given.

**Tests.** `evm/gateway/resend_test.go`, and `TestANeverReachesItsUserAndTouchesNoOther`.

## Behind, with a copy on its way

A model tester found that a gateway which was behind answered a resend with `not sent`, and the receipt call with null, although its first copy had been executed. `submit` made its checks before it looked for that copy, and `locate` skipped the test of being behind for anything pending. Both now go the other way round. `TestAGatewayThatIsBehindDeniesNothingThatItSent` shows it.

## Batches

go-ethereum makes a batch's calls in turn, and each send waits for its block. A hundred wallets on one provider waited 30 s, and 24 timed out.

The first send of an HTTP batch now starts all the others. Splitting the batch into requests would have repeated go-ethereum's checks, limits and order of answers. Starting the sends before the first call would have sent those of a batch that is then refused.

Batches over WebSocket still run in turn, since go-ethereum's handler shows no message there. ethers makes none on a WebSocket.

**Test.** `TestTheSendsOfABatchWaitSideBySide`.

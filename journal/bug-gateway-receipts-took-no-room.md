# Requests for a block's receipts killed the gateway

A model tester filled a block with 6 MiB of logs, and sent 400 `eth_getBlockReceipts` from 50 addresses. A gateway with 8 GB died. [The earlier fix](bug-gateway-answers-took-no-room.md) had left receipts, whole blocks and subscriptions to be charged only once they were encoded.

They are now charged as soon as they are read. A batch's answers so far count twice, for their buffer, and beside the answer that is being made. An answer that grows is charged only the difference, where it was charged its whole size again.

| Callers | Peak before | Now |
|---|---|---|
| 400 for a block's receipts | Died at 8 GB | 1.4 GB |
| 1,000 for one receipt of 2 MB | 3.0 GB | 1.7 GB |
| 1,000 subscriptions to those logs | 4.2 GB | 2.6 GB |
| 1,000 batches that read nothing | 4.5 GB | 3.1 GB |

Those are single runs on four busy cores. In the last, 1.7 GB was alive, and the rest is the collector's share. Nothing bounds the processor time of all addresses together, so under such crowds a health check can take over 3 s.

A batch whose answer got no room was also refused whole with 429, though its sends executed. Once a send has begun, only the other calls are refused, each with the code -32005. `eth_sendRawTransactionSync` gives the hash if its receipt has no room.

**Cost.** Fewer long batches and receipts fit at once.

The tests are `TestARangeOfLogsIsChargedForItsCopies`, `TestABlocksTransactionsAreChargedBeforeTheyAreEncoded`, `TestASubscriptionsResultsAreChargedBeforeTheyAreEncoded` and `TestASendHasItsOutcomeThoughItsBatchsAnswerHasNoRoom`.

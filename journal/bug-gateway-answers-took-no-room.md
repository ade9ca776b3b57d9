# Small requests with long answers took the rollup's gateway to 15 GB

A model tester posted batches of five `eth_call`s that each return 3 MiB. 1,000 callers took the gateway to 15 GB, and its probes timed out. With 5 GB allowed, 300 callers at one address killed it. So did 400 requests for 23 MB of logs, from 50 addresses. Requests and answers are meant to share 1 GiB.

An answer was charged only once it was whole. Three things were not:

- go-ethereum keeps a batch's answers until the last. A batch gives up its turn at each simulation or send, so any number could be half done.
- A simulation's result waits for a turn to be encoded in.
- Each address scans eight ranges of logs at once, and addresses have no limit.

The gateway now gives go-ethereum one call of a batch at a time, and charges the answers so far. It charges a result when the EVM returns it, and logs after each block, both four times over for their copies. Charging only the batch was tried first, and the gateway still died: 240 results were waiting for a turn.

That also mends a wrong answer. The first send of a batch starts the others. If long answers then passed 25 MiB, the later sends got `response too large`, and executed. They now get their outcomes.

| Callers | Before | Peak now |
|---|---|---|
| 300 batches, one address | Died at 5 GB | 2.5 GB |
| 1,000 batches that read nothing, 500 addresses | 15 GB | 4.6 GB |
| 400 ranges of logs, 50 addresses | Died at 5 GB | 1.0 GB |

Those are single runs on four cores. The excess gets 429 within 3 s. The peak is still several times the room, since encoding makes more copies and the collector doubles the heap. Whole blocks and their receipts are still charged only once encoded, and were not measured.

A limit on the turns of all addresses together was not built: a few slow readers would then hold up every send.

**Cost.** An address has room for five answers of 25 MiB of logs at once, where it had eight in the making and twenty made.

The tests are `TestABatchHoldsRoomForItsAnswersWhileItWaits`, `TestAResultHoldsRoomWhileItWaitsForItsTurn`, `TestARangeOfLogsIsChargedForItsCopies` and `TestASendHasItsOutcomeThoughItsBatchsAnswerIsTooLarge`. `TestABatchGetsTheAnswersThatGoEthereumGives` compares odd batches with go-ethereum's own handling.

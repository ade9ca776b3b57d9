# The gateway differed from go-ethereum, and passed probes while behind

**Found by** a model tester, with unchanged libraries.

| How it showed | Cause | Fix |
|---|---|---|
| Five of five calls that read `tx.gasprice` ran out of the estimated gas, and paid. | Simulations dropped the fee fields. | They are priced as a block would. With no price the base fee is zero, as in go-ethereum. |
| Ordinary requests got errors. | Overrides, proofs, access lists, block filters, log subscriptions and a dozen small calls were missing. | They are served. |
| Blocks and transactions broke the schema, and bad ranges had the wrong code. | They were go-ethereum's storage types, which have null fields. | Those are left out. |
| A gateway that refused wallets gave 200 on every path. | go-ethereum's server passes each empty GET. | Real probes, metrics and 404. |

**A trap.** The executor stops when a block lacks its parent. A call that overrides the block's number and reads `BLOCKHASH` looks like that, so simulations find ancestors in another way.

**Method.** The executor's folder is go-ethereum's format, so `TestTheGatewayAnswersAsGoEthereumDoes` starts go-ethereum 1.17.10 on a copy, and asks both. Its own handlers are internal and need its whole blockchain, so the gateway cannot simply use them.

The 492 requests of Ethereum's execution-apis (074c220c) were sent to both once, on that test's chain. Many name blocks that it lacks.

| Requests | Result |
|---|---|
| 190 | The same answer |
| 18 | A difference that [the manual](../docs/evm.md#differences-from-go-ethereum) names: 12 of blobs, 4 of `safe` and `finalized`, and 2 of tips |
| 109 | `eth_simulateV1`, which is not served. go-ethereum fails all of them on this chain too, 77 for want of system contracts. |
| 175 | Other calls that are not served, 161 of them `debug_` |

Foundry 1.7.1 ran a salted `forge script`, `forge create` and 23 `cast` commands with no error. Its answers, and those of viem and ethers, were not compared with go-ethereum's.

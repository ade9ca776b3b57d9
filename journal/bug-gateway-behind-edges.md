# Five faults at the edges of the gateway's fixes

**Found by** a model tester who read [the fix for false answers](bug-gateway-false-answers.md) and [the syncs](bug-rollup-never-synced.md), on real processes. Those fixes had caused the first three.

| How it showed | Cause | Fix |
|---|---|---|
| 1,100 idle wallets ended an executor that had 1,024 files. | Each block opens a file, a failure is fatal, and connections had no limit. | [A limit on connections](bug-one-caller-crowds-a-gateway.md) leaves the executor its files. |
| A pause of the network ended an ethers program that only read. | `eth_blockNumber` gave an error, outside the caller's promise. | The number stands still while the gateway is behind. If it rose, ethers would ask for receipts, and die of that refusal. |
| A gateway that restarted in a halt served nothing. | Being current gated all requests. | It gates only the word "Ready". |
| On a line whose delay grew, blocks 15 s old passed as the latest. | The clock came by that line too. | `Steady` |
| A filter for new logs, made while behind, gave old ones. | It began after the last block held. | It leaves out logs from over 8 s before it was made. |

**A wrong first try.** `Steady` first held on to the client's clock. One false jump ahead would then have kept the gateway behind for fifty times as long, so it holds on only to certified times.

**Tests.** `TestOnlyAGatewayThatIsCurrentAndCanLookSaysNoOrLatest`, `TestAnOldCertificateMakesNoGatewayReady` and `TestOnlyAReceiptSetsTheClockBack`. Only the tester's script covers the filter.

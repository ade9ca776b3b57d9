# The gateway said "no" and "latest" when it did not know

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| An indexer behind a balancer missed up to 14 of 60 events. | `eth_getLogs` cut a range at its own head. | It refuses the range, in go-ethereum's words. |
| A stopping gateway gave null for final receipts. | Reads of the closed database passed for "not found". | [A failed read is an error](bug-rollup-failed-reads.md). |
| A gateway that was cut off gave old balances as the latest. | It was ready for good. | One `view` finds all blocks. It says "latest" or "none" only while the chain is at most 8 s old by the operators' clock. |
| A block with 10,001 events could not be read. | The limit applied to one block. | The limit only keeps a scan from starting another block. |
| Calls ran out of their estimated gas. | Estimates ran with the last block's number. | They run with the next. `eth_call` does so only for `pending`, since callers read the block's number through it. |

The usual calls that were missing are now served: `eth_syncing`, `eth_getBlockReceipts`, `eth_getFilterLogs`, the counts and lookups by index, `net_listening` and `web3_clientVersion`.

**Why 8 s.** A sound network may stall for 5 s, and wallets give up at 10 s. Asking a quorum before each answer would leave no stale window, but costs every read a round trip round the world.

**Cost.** A gateway cannot tell a halted network from being cut off, so during a halt it serves blocks only by number or hash. Within the 8 s it can still be behind another gateway.

**Tests.** `evm/gateway/view_test.go` and `evm/reading_test.go`.

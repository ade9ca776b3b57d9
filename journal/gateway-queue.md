# A gateway keeps what it gave a hash for, and says "pending" only when it knows

Its hold of 8 s [is now 25 s](gateway-second-look.md). This replaces the ten minutes of resending in [the gateway that ended an ethers program](bug-gateway-breaks-ethers.md), and the first row of [the gateway that was behind](bug-behind-gateway-breaks-wallets.md).

## The problem

A wallet that has a hash only polls for the receipt. 0.6.0 gave the hash after 8 s with no outcome, and then resent from memory, for ten minutes. A restart or a longer outage lost the transaction, and the wallet waited for ever. With the queue switched off, `TestAKilledGatewayDeliversEveryTransactionWhoseHashItGave` delivers none of its 19.

## The queue

Only the last option of each pair or group was built. The others were argued.

| Question | Option | Verdict |
|---|---|---|
| When to sync | Before each send | A refusal could say `not sent`, but every transaction would wait for a disk. |
| | Just before a hash with no outcome | Chosen. A hash with an outcome is in a synced block already, so a healthy gateway writes nothing. A disk that fails then gives `unknown`. |
| Where | One file, written again each time | Quadratic in an outage. |
| | The operators' log | It would need its own compaction. |
| | Keys in the chain's database | Chosen. Pebble groups the syncs, and the key (sender, nonce) gives the order. The queue shares the folder's fate, and the manual says so. |
| The limit | One of its own | It could refuse only after the transaction was sent. |
| | The room that each transaction holds anyway | Chosen. That refuses before the send, and comes to 256 MiB. |
| When to give up | After ten minutes | An outage then loses calls. |
| | Only behind a nonce that stays missing | Chosen, as in Ethereum's pools. |

Each of these traps has a test in `evm/gateway/queue_test.go` or `evm/rollup/gateway_test.go`.

- A lower nonce may have no hash, because its caller hung up. It is queued too, or the higher one could never execute.
- After a restart the transaction may be in a block that this executor has not reached. So nothing is resent while the gateway is behind, nor if its nonce is used. A copy that was in flight at the kill can still take a second position, and is skipped there.
- A deletion is not synced. So before a wallet hears "skipped" of a queued transaction, the gateway syncs, or a restart could execute it after all.

The format is new keys in the database (cbb816fd), which 0.6.0 ignores.

## What a gateway that is behind may say

It cannot know whether its transaction is final. For the receipt, the transaction and the sender's nonce, JSON-RPC has no way to say that.

| Answer | Verdict |
|---|---|
| `null`, pending and the old nonce, as in 0.6.0 | Wallets wait for any time, but each may be false. |
| An error at once | True, but ethers takes it for the transaction's failure, in any outage of over 8 s. |
| Wait, and after 8 s give HTTP 429 | Chosen. It is the one status after which ethers asks again. On a WebSocket the wait has no limit. |

With a gateway cut off for 130 s, unchanged viem got its receipt. ethers over HTTP threw a catchable error after twelve tries, at 96 s. **That is the cost:** on 0.6.0 it waited on. Holding each request longer would stretch that, but viem gives a request 10 s. ethers also polls outside the caller's promise when a block comes. If the gateway falls behind between those two requests, and stays so for 96 s, the program still dies.

A wrong guess: that a WebSocket had no limit by itself. go-ethereum reads the HTTP server's `WriteTimeout` from the context, and ethers got an error at 30 s.

A batch that holds a send gets JSON-RPC errors and no 429, so that the send's outcome is told. A gateway within 8 s of the network counts as current, so its "pending" can be that old. No node that trails can do better without asking the operators at each read.

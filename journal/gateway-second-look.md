# A second look at the gateway

The tester is a model that wrote none of the code. It used real processes on four cores of a busy machine. This replaces the 8 s hold in [the gateway's queue](gateway-queue.md).

## What held

| Check | Result |
|---|---|
| 300 wallets with pipelined nonces and replacements, for 170 s, three times. The gateway was cut off and killed, operators were killed and paused, and junk crossed an epoch's seam. | Every hash was executed, once and in order. No transaction ran after a refusal, no pending nonce was one that had a hash, and a second executor (twice of 0.6.0) had the same blocks. |
| A sync that took 4 s, and one that failed | The hash came 4 s later, and the failure gave `unknown`. No power was cut. |
| 44 MB queued from one address, and a kill | All 364 were executed. Further sends were refused. The whole 256 MiB was not filled. |
| Five sizes of full disk, and I/O errors in seven system calls, during flushes and compactions | Each executor stopped with the cause, and later reached the same block. One that could not delete files went on. |
| 23 variants of the rollup file | 13 gave the same block 0, and 10 a message that names the cause. |
| A new wallet's 1, 5, 50 and 500 nonces amid 8,000 pieces of junk a second | All were executed, the slowest in 3.8 s. |
| Proofs, overrides and access lists up to their limits | A single call took under 1.3 s. An access list that never settles ends at 8 s. |

Reading found no way to burn the sponsor's credit without paying.

## What did not

[Followers](bug-gateway-behind-followers.md) and [a rollback](bug-keyless-from-forks-after-a-rollback.md) have their own entries. By reading, a hash could also leave out a lower nonce that was sent again after higher ones were queued.

A proxy sent 515 requests of viem, ethers 5 and 6, web3.js and Foundry to both the gateway and `geth --dev`. Subscriptions ran against each in turn. These differences were removed, and the manual names the others.

- A ninth listener on a WebSocket ended an ethers program. The limit is now 1,024. At that number one block of 35,000 logs took 13 s of processor time and closed the socket, and 2.8 s once topics were tested against the bloom.
- A filter with a `fromBlock` gave old logs as changes, and a subscription ignored its range.
- Four refusals of a send had other words, and so had a call that ran out of time.
- A replacement was told `nonce too low`, which ethers reports as a nonce that has been used.

## How long a wallet waits

ethers 6 tries twelve times after a 429, within 300 s. So the length of the hold sets its patience.

| Hold | Result |
|---|---|
| 8 s | In an outage of 110 s, ethers 6 and `cast` threw. |
| 25 s | Chosen. Both got that receipt. In one of 280 s, ethers 6 and web3.js got theirs. ethers 5 and viem ended at their own timeouts, and `cast` gave up. |
| No limit, with blanks to keep the line open | Argued only. A wallet with a second gateway would never turn to it, and the other calls of a batch would hang too. |

## The cost of a first transfer

`BenchmarkTransfers` with one transfer a wallet gave 3,210, 2,953 and 2,852 a second on 0.6.0, and in turn 2,723, 3,299 and 2,178 now. The noise is larger than the gap. The second copy stays: it is paid once a wallet and epoch, and without it a wallet would never earn credit.

`TestJunkGetsNoFirstTransactionSkipped` is back at 4,000 pieces of junk. Its positions and times are fixed, so its draws are too, and it cannot miss by chance.

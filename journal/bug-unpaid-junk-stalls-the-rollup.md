# Unpaid junk stalled the rollup

**Found by** a model tester (`unpaid-junk-stalls-executors`).

**How it showed.** An account with no ether sent 15,000 made-up signatures a second for 20 s. A paid transfer then took 31 to 47 s.

**Cause.** Each payload cost every executor a recovery of its sender, about 200 µs. Only that recovery tells junk from a payer's transaction. So no fix keeps every result of the old rules.

## Options

All were argued, and only the last was built.

| Option | Verdict |
|---|---|
| A budget for each carrier | Keys are free. |
| One budget for each block | A small flood at the start of each block keeps everybody out. |
| Proof of work | One graphics card outbids all gateways. |
| Listed carriers | Senders could no longer bypass a gateway. |
| A draw for everybody | Junk could make a rival's cancel be skipped. |
| Credit for paid gas, and a draw for the rest | Chosen. A block's unpaid checks grow with the logarithm of its junk. |

**Fix.** `go doc ./rollup` has the rules. The gateway sends an unchecked transaction again, in eight times as many copies.

The rules begin at the rollup file's `rationFrom`, which the example file sets to 0. A file without it keeps the old rules, and the bug. Any other default would let a new executor replay a running chain to other hashes. The release refuses a file that has the field, so a forgotten executor cannot start on it.

With the ration, the transfer took 0.4 s on one busy core. A first draft halved the odds after 32 checks, not 16. That flood then cost 95 ms for each block of 100 ms, and the transfer took 7.9 s.

**Costs.** Amid junk, a carrier's first transaction needs copies. Signatures are now checked at most 64 positions ahead, and no longer while a block is written. That was not measured on free cores.

A model tester then found two faults. A gateway made new carrier keys at each start, so junk got its traders' cancels skipped. It now keeps its secret. And a folder that the release had taken past `rationFrom` was accepted, and forked. The ration now has a cursor of its own. A wallet's first transaction at a gateway can still be overtaken amid junk.

**Tests.** `ration_test.go` and `TestWhatWasNotCheckedIsSentAgainInMoreCopies`. The outside check writes a rollup file without the field, so it still shows the bug. A copy adds `"rationFrom": 0`.

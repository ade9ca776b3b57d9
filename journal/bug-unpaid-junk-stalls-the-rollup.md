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

At first the rules began only at the file's `rationFrom`, so a file from the release's manual kept the bug. They now hold under edition 7.

| Where the ration begins | Verdict |
|---|---|
| At position 0, or on a date | A replay could change a running chain. |
| At a marker in the feed | A folder that the release took past it would not know. |
| At the seam, looked up at the start | Only blocks name their edition, and those can be pruned. Replays with no junk would then wait too. |
| In each epoch of edition 7, looked up when junk first matters | Chosen. Credit must lapse with the epoch, so that it depends on no earlier answer. |

An executor that was upgraded after the seam counts the credit again from the feed, and stops if a block would change. One that is never upgraded can fork amid junk. A trial of that upgrade showed that go-ethereum's log level hid all of the program's own warnings. `TestTheProgramsOwnLogIsShown` guards the fix.

**What has no cure.** Junk is a well-formed transaction of a sender with no ether. From a fresh carrier, only its check tells it from a first transaction. So a rule that never skips one must check all junk. `TestJunkGetsNoFirstTransactionSkipped` stays open.

With the ration, the transfer took 0.4 s on one busy core. A first draft halved the odds after 32 checks, not 16. That flood then cost 95 ms for each block of 100 ms, and the transfer took 7.9 s.

**Costs.** Amid junk, a carrier's first transaction needs copies. Signatures are now checked at most 64 positions ahead, and no longer while a block is written. That was not measured on free cores.

A model tester then found two faults. A gateway made new carrier keys at each start, so junk got its traders' cancels skipped. It now keeps its secret. And a folder that the release had taken past `rationFrom` was accepted, and forked. The ration now has a cursor of its own. A wallet's first transaction at a gateway can still be overtaken amid junk.

**Tests.** `ration_test.go`, `follow_test.go`, `edition_test.go` and `TestWhatWasNotCheckedIsSentAgainInMoreCopies`. The unchanged outside check holds, with a transfer in 0.4 s.

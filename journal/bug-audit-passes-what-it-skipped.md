# An audit that skipped checks exited with 0

**Found by** a model tester, reading 5e0f9c8c. An earlier fix had failed only two of the cases.

**Cause.** The exit status had its own list of what counts as missed. It left out dropped references of early editions, a start at an uncertified checkpoint, the uncertified end of a saved file, and an unknown latest block without `--last`.

**Fix.** Every `NOT CHECKED` line fails the audit, but for `--skip-signatures`, which the caller asks for and which documented scripts use. It covers the dropped references too. Three cases arose by chance on a healthy network, so the audit now avoids them:

- It starts only at a certified checkpoint. Exports carry checkpoints up to the first such. This deleted the code that hedged a verdict after an uncertified start.
- It asks the nodes for the certificate that covers the end of a saved file.
- It waits up to 5 s for nodes that are behind.

**Cost.** A file that an earlier release saved with only an uncertified checkpoint needs the export before it, or a node that has those blocks.

**Tests.** `TestHonestHistoryPassesFromEveryStart`, `TestAnotherSourceCertifiesTheEndOfASavedFile`, and the table of limits in `internal/audit/audit_test.go`.

**Left.** [A receipt can name a later block](bug-n20-receipt-names-later-block.md). A certificate does not give the size before its block, and some blocks have none, so no check can refuse one. The audit prints the positions that it covered.

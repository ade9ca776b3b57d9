# Amid junk, the gateway dropped the middle of a wallet's batch

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | New wallets sent batches into a flood. In a run, 25 to 76 transfers ended as `nonce too high`. Once, later ones that had a hash stayed pending. |
| Cause | An unchecked outcome made the gateway resend what was on its way then, but not what was sent just after. |
| Fix | What is skipped for a lost nonce is resent for as long as the nonce before it. Only the lowest nonce gets more copies, since it earns credit for the rest. |
| Result | In one run of the tester's script, 10,000 transfers took 38,709 positions. The tester's run before the fix took 264,147. |
| Test | `TestWhatFollowsAnUncheckedTransactionIsSentAgainInOneCopy` |

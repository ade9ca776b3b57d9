# Are the tests changed since 1dbf18f4 as strict as before?

A model that had written none of the changes read each one, up to 21aa9367. A verdict rests on reading unless it names a run.
Tests that only gained cases or followed a new name are left out. An expected failure records an old demand, and does not meet it.

| Test, judge or check | Change | Verdict | Does the reason hold? |
|---|---|---|---|
| `TestAGatewayThatIsBehindDeniesNothingThatItSent` | Wants `pending` and a `null` receipt, where it wanted an error. | **Looser** | Yes, as a trade: the error ended ethers programs. But that transaction may already be final. |
| `TestACarrierThatPaysNothingCostsFewRecoveries` | This expected failure became a plain test, with a quarter of the limit and `rationFrom` set. | Stricter with the field, **looser without** | Yes. But no expected failure shows the bug that a file without it keeps. |
| The gateway's `TestAWalletPastTheLimitIsRefusedUntilAnotherLeaves` | Deleted with its listener. | Slightly looser | Yes. `socket` tests the limit, but not that the gateway uses it. |
| `TestARequestWithVeryManyHeadersIsRefused` | Moved to `socket`. It tries 100 and 101 headers, not 90 and 1,500. | Stricter | Yes. |
| The expected failure for the book's grants | A plain test, across restarts. | Stricter | Yes. |
| Starts and halts beside liars, in `twice_test.go` | Two expected failures are plain tests. Six starts get 1 s each, where four got 3 s. A halt's end gets 3 s, not 5. One test wants a timeout to view 1, not 5. | Stricter | Yes. The view is the fix. |
| Lying leaders in a row | Eight on short links is a plain test, and on long links an expected failure. Three of 13 at two ticks replace the expected failure for five of 21. | As strict in edition 7 | Yes. No test shows the long tick's bug in edition 6, or the late proofs of never. |
| The simulator's stories at long ticks | They run on edition 6. | As strict | Yes. Edition 7 would shorten their tick. |
| The expected failure for seed 77400715 | Three tests of the replica and a rule of the judge replace it. | Stricter | Yes. It could not fail. |
| The simulator's judge | It times promise 4 in the storm, and each proof of never. Recovery gets 30 s, not 60. Retention and liars excuse less. | Stricter | Yes. Scripted stories are not timed in the storm. Format 1 that is listed after its expiry is still excused, and has an expected failure. |
| The stories of broken frames and of a second history | The 24 s and the 150 s are back. The 4 s is an expected failure. | Stricter | Yes. The flood still has 2 seeds by default, where it had 16. |
| Junk in the log, notes on runs, the sealer's IDs, the order's searches | The first two have their old demands. The others have them as expected failures. | Stricter | Yes. |
| `lab/check` | It times proofs of never and catching up, and wants swaps marked. It excuses no margin before an expiry, and no silence beside a fault. Blocks decide which reports were out of turn. | Stricter | Yes. The tests of `tidelab` allow proofs a minute, but keep the old demand. |
| The witness | It times proofs of never and linked bundles. A doubt excuses one report, not a bundle. A mark excuses no swap. | Stricter | Yes. A run can now fail `listed-late` by that open bug. Its own test is too short to judge that. |
| `test/run` | On 24 cores, simulations run beside the rest. They get 60 minutes, not 40. | As strict | Yes. But they can now disturb tests in real time. |
| Five tests of `refusing_late_test.go` | The old demands for shedding, checks in vain, the wait for a turn and a dead chain, as expected failures. | The old steps and limits | Yes. They ran, and each shows its bug. |
| `TestAStreamThatReleasesNothingGoesOnOnceItsRefusedCallHasExpired` | The sixth. | **It can never pass** | The door never runs after the last call. In a run with no refusal it showed its bug too. |
| `TestAFullDiskWithoutAReserveKeepsBothWindows` | Has 10 and 20 blocks, with no room. | Restored | Yes. It cuts at every step, where the original doubled the step. |
| `TestLiarsAndAsManySlowOperatorsNeitherStartNorStopShedding` | None since [it was loosened](changed-tests-4.md). | Rightly replaced | Yes. The old case had ten silent operators as well. f liars and f slow or absent ones still cannot start shedding. |
| `TestChainsOfFreshKeysGainNothing`, `TestTrapOneRefusalDoesNotLeaveAChainToBeFetchedForEver` | None since [they were loosened](independent-check-11.md). | The first is restored elsewhere. The second is **still looser**. | `TestAChainOfFreshKeysThatHasWonGainsNothing` has the old 20.3%. A chain with no usual rate has only an expected failure. |
| Copy of the check `ts-shared-signal-expires-batch` | Compares processor time with and without the signal. | **Looser** | Only partly. It can show the cause, but passes even if no call gets a receipt. |
| Copy of the check `unpaid-junk-stalls-executors` | Its file has `"rationFrom": 0`. | The same demand, of another set-up | Yes for new chains. The original still shows its bug. |
| Copy of the `outsider` judge | A pause does not count in the 2 s within which a close or crash excuses silence. | Looser, rightly | Yes. A paused process can close nothing, and the promise sets no time. |
| Copies of `ledgerbook` and `ts-follow-held-by-one-liar` | None. | [As before](changed-tests-6.md) | Yes. |

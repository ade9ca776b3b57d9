# Are the tests changed since 1dbf18f4 as strict as before?

A model that had written none of the changes read each one, up to 81fc32b1. A verdict rests on reading unless it names a run.
Tests that only gained cases or followed a new name are left out. An expected failure records an old demand, and does not meet it.

| Test, judge or check | Change | Verdict | Does the reason hold? |
|---|---|---|---|
| `TestAGatewayThatIsBehindDeniesNothingThatItSent` | Wants `pending` and a `null` receipt, where it wanted an error. | **Looser** | Yes, as a trade: the error ended ethers programs. But that transaction may already be final. |
| `TestAFilterGivesNoErrorWhileTheGatewayIsBehind` | New. Its check of the filter's place could not fail, and was dropped. | Weak | No test shows that a filter loses no event while the gateway is behind. |
| `TestACarrierThatPaysNothingCostsFewRecoveries` | Split into a plain test with `rationFrom` and a quarter of the limit, and an expected failure without the field. | Stricter | Yes. |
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
| `lab/check` | It times catching up, and wants swaps marked. It excuses no margin before an expiry. A fault excuses silence only if all clients reconnect too. Blocks decide which reports were out of turn. | Stricter | Yes. Two wider excuses came in 5a077d58, and went in dedb5982. |
| Its time for proofs of never | New. After runs failed, the 3 s came to restart after shedding or a fault's onset. The tests of `tidelab` allow a minute. | Stricter than before, but **looser than the promise** | Only partly. An overload is not healthy. But the late proofs after one kill have only an inferred cause, and are now just counted. |
| The witness | It times proofs of never and linked bundles. A doubt excuses one report, not a bundle. A mark excuses no swap. | Stricter | Yes. A run can now fail `listed-late` by that open bug. Its own test is too short to judge that. |
| The witness's old audit | It may also say that it needs a later release. | As strict | Yes. It must still fail, and the change of rules is now played after more releases. |
| `TestClientsAndAFollowerLeaveAFailedDoorInOrder` | It waits until all are connected. At a paused door a ninth trader has a window, and may hold calls back. | As strict for the eight | Partly. The wait followed one failure in 25 that was not traced, so **it may fail by chance**. |
| `TestANewMakerLosesNothingWhileItLeavesHungDoors`, `TestNoDoorRefusesAStreamOnceItsSurgeHasSettled` | These expected failures became plain tests, the first of a whole sender. | Stricter | Yes. Its author found that the second's story passes 15 seeds of 16. |
| `TestTrapAConnectionThatIsOnlyWrittenToNoticesUnacknowledgedWrites` | It counts the writes that the node read, and waits for the silence. | As strict | Yes. It stops at the same number of writes. |
| The backlog's test lane | It asks for room as doors do. | As strict | Yes. No limit moved. |
| A chain's pace with no cutback; TypeScript's silent nodes, two cancels and life of 2 s | The old demands are back, the first as an expected failure. | Stricter | Yes. The silent case mocks away a wait of two minutes. |
| `harsher_test.go` | The simulator's old costs and impatient crowd, as expected failures. | Stricter | Yes. They ran, and show their bugs narrowly: 1,068 against 1,200, and 5.1 s. A change of timing can flip them. |
| `test/run` | On 24 cores, simulations run beside the rest. They get 60 minutes, not 40. | As strict | Yes. But they can now disturb tests in real time. |
| Five tests of `refusing_late_test.go` | The old demands for shedding, checks in vain, the wait for a turn and a dead chain, as expected failures. | The old steps and limits | Yes. They ran, and each shows its bug. |
| `TestAStreamThatReleasesNothingGoesOnOnceItsRefusedCallHasExpired` | The sixth. At first it could never pass, as the door did not run after the last call. | The old demand, since 01f19b13 | Yes. In a run of the mended steps, the call is admitted only if nothing was refused. |
| `TestAFullDiskWithoutAReserveKeepsBothWindows` | Has 10 and 20 blocks, with no room. | Restored | Yes. It cuts at every step, where the original doubled the step. |
| `TestLiarsAndAsManySlowOperatorsNeitherStartNorStopShedding` | None since [it was loosened](changed-tests-4.md). | Rightly replaced | Yes. The old case had ten silent operators as well. f liars and f slow or absent ones still cannot start shedding. |
| `TestChainsOfFreshKeysGainNothing`, `TestTrapOneRefusalDoesNotLeaveAChainToBeFetchedForEver` | None since [they were loosened](independent-check-11.md). | **Still looser** | `TestAChainOfFreshKeysThatHasWonGainsNothing` meets the old 20.3% at the old chance. A milder overload, and a chain with no usual rate, have only expected failures. |
| Copy of the check `ts-shared-signal-expires-batch` | Compares processor time with and without the signal. | **Looser** | Only partly. Its author saw it fail with the cause put back. But it passes with no receipts, and in most runs over 25,000 calls had no outcome. |
| Copy of the check `unpaid-junk-stalls-executors` | Its file has `"rationFrom": 0`. | The same demand, of another set-up | Yes for new chains. The original still shows its bug. |
| Copy of the `outsider` judge | A pause does not count in the 2 s within which a close or crash excuses silence. | Looser, rightly | Yes. A paused process can close nothing, and the promise sets no time. |
| Copies of `ledgerbook` and `ts-follow-held-by-one-liar` | None. | [As before](changed-tests-6.md) | Yes. |

One change came later. The check `streams-under-faults` plants an unknown outcome in any call that ended as never, and then expects its rule for Streams to catch that. Format 1 calls now end as never too, so the set-up fails whenever it picks one. Our copy picks only a Stream's call. A model tester who had not written it found it right and as strict: on a record that failed the set-up, it catches all 27 planted faults.

# Are the changed tests as strict as before?

Twice, a model that had written none of the changes read every change to a test, judge or outside check that existed before.
A verdict rests on reading unless it says that the product was broken on purpose, or the old test was run again.
Tests that only gained cases, or followed a new name or signature, are left out.

## Since 9cd0952

The reader wrote the repairs named here, and nobody else has checked those. Each but the digests fails with the product broken on purpose.

| Test, judge or check | Change | Verdict |
|---|---|---|
| `TestMatchesALedgerThatForgetsNothing` | Its reference also counts by ID. | **Was looser; repaired.** It took the start of that from the product, so a ledger that never began would pass. It works it out now. |
| `TestLargeScenariosKeepTheirOutput` | Sets the earlier valve. | **Was looser; repaired.** It no longer judged today's rule. That has a third digest, taken from the product, and the check of promises 6 and 7. `TestAnOpenValveClosesBatchesByTheBlocksEdition` shows that the ledger picks the right valve, which no test of the ledger did. |
| `TestARestartedLaneKeepsASecondSignature…` | Goes by ID. | **Was looser; repaired.** It no longer reaches the listing of a second signature. `TestARestartedLaneListsASecondSignatureAgain…` does. |
| `TestRecordsKeepToTwoCacheLines` | A transaction's record may take 136 bytes, not 128. | **Looser, as the product is.** It is a cost of counting by ID. |
| The simulator's phantoms; the lab's flood and bait | Stubs and forged copies, for bare references. | **Wider, but thinner in one lie, as the product is.** One phantom in eight has a clashing short name, where half had: only a bare reference can. |
| The judges of the simulator, the witness and `lab/check` | Take stamps by ID. | Stricter: a new signature is no excuse. |
| `TestField07RestartsInDifferentViews`, `TestALaggardThatCannotGetBodiesJoinsPromptly` | The leader is also muted; the item is listed directly. | As strict. Run again, the old ones break no rule and miss their set-up: no view changed, and the laggard had every position. |
| `TestAnOperatorThatWakesAfterAStandIn…`, `TestADeadLeaderIsReplaced…`, `TestAnOperatorThatHasForkedItsLane…`, `TestDoorsOpenSoonAfterABlackout…` | Set-up no longer rests on a random refusal, a join's speed or a power cut in a start. | The same demands, seeds and limits. |
| `TestABatchEndsThoughCyclesGoOn`, a known bug | Replaced by `TestABatchLastsOnlyAsLongAsPromise3Demands`. | Not a fix, but a sound proof that there is none. It demands that the batch is exactly the cycle. |
| The other known bugs that became plain tests | | None is looser. `TestReportsAreDeletedOldestFirst` now goes through retention, and demands the whole window at 30 restarts. The idle client's stand-ins send the new frame, and a door's test shows that real ones do. Controls that went are no longer needed. |
| `TestWhatAnEarlierReleaseLeftOutStaysSo…` | Has positions above the hole. | Still a known bug. A plain test beside it demands that no loss is called pruned. |
| `TestFurtherSignaturesCannotGrowACheckpoint…` | Demands no growth and an open door, not a limit. | Stricter. |
| `TestWhatIsPendingIsNotCalledExpired`, `TestAnOrderIsNotSentAgainBehindItsCancel`, `TestAResendOfWhatLiesBeforeTheStart…`, `TestExportsThatWereJoined…` | Demand `expired`, both receipts in order, a receipt and a whole audit, where they demanded a refusal. | As strict: exact outcomes, and better ones. Bytes after an export are still refused. |
| `TestAClientsRetryIsNotTakenForAnEcho` | Replaced, as its timer is gone. | As strict: nothing is kept of a copy that has its outcome. |
| The tests of fetching; `TestLateFramesAreNotWantedOnce…` | Two holders are asked, not one. | Exact lists, as before. **The last is looser, as the product is:** up to half of the runs may be asked for twice. |
| The keepers of `history_test.go` | Add reports, wait for what a peer regains, and spread read errors over 40 reads. | Stricter. A start now reads more. |
| `TestReportsThatNoOperatorHoldsAreShownAsLost` | Damages the first copy of a header, not all. | As strict: it still demands exactly one lost block. |
| The tests of released data | Add 9cd0952, which has no forgeries in its order and needs no new chain. | The same demands on the earlier data, and one more. |
| The five repairs below | | All sound, and none looser. The follower's fails with the refusals dropped. |
| Check `ts-follow-held-by-one-liar-strict` | A shorter pause and a slower reader; the liar must be read twice. | Stricter. It held once, and failed with each connection given a new pace. One more run, on busy cores, missed its set-up: the liar was read only once. |
| Check `cut-off-operator-drops-admitted` | A call may be told to try again, and not be accepted. | As strict: each of ten is ordered or told, and one before the cut must be accepted. |

### New tests

The fix was taken out for those of the follower, the clients' clocks, moves and replay, the 202, saved reports, and counting by ID in the ledger. Each failed.
But no test showed that a follower needs the word of f+1 operators; `TestOneOperatorClosesNoExpiry` does.

The new Go tests ran up to 10 times on one busy core, and again with `GOMAXPROCS=32`; the slow ones on simulated time ran fewer times.
Those on real time also ran with their processes paused at random. The TypeScript ones ran 8 to 18 times on one busy core.
One test failed by chance, for [a bug in the Go client](bug-link-opens-at-a-left-address.md).

Twelve new or changed stories also ran with seeds 2 to 17, and none broke a judge's rule. Three rest on their own seed.
`TestABurstOnSlowLinksKeepsNoBystanderWaiting` fails 5 of the 16 at 1.6 Mbit/s, and none at 4: it hides [a bug that is still open](bug-burst-delays-bystanders.md).
`TestFurtherSignaturesDoNotGrowACheckpoint` lists too few for its set-up in 4, and `TestField07RestartsInDifferentViews` changes no view in one.

## From 42c9e56 to 9cd0952

| Test, judge or check | Change | Verdict |
|---|---|---|
| `TestField06NothingGrowsInALongRun` | Counts the order index's cells in 16s. | **Was looser; repaired.** The slack grew from 100 cells to 1,600, and a planted leak of 615 cells passed. The old bound was wrong too: the index holds 0 to 5 leaves of 96 cells by chance, with no trend in four seeds. It must now also be wholly empty at some moment at the end, which the leak fails. |
| The follower's `TestTheOperatorsRefusalsArePassedBack` | The stand-in seals empty blocks. | **Was looser; repaired.** It passed with the refusals dropped, since the follower now says `expired` by itself. It uses a code that only the operators give, and fails with them dropped. The old case stays under another name. |
| `TestWhatPeersPrunedIsLostToAnOperatorThatKeepsAll` | 12 transactions for 1, and "over 0" for an exact count. | **Was looser; repaired.** Both counts must equal the positions that answer 410, and survive the restart. |
| `TestField20ACertifiedBlockLosesToATimeout` | Scripts the lost certificate, and demands a rewind in every seed. The coup is 3 s shorter. | **Stricter in its demand, but it lost a scenario; repaired.** The old coup runs too. |
| `TestALeaderThatPrunedATipAboveTheWatermark…` | Allows an older cut where it allowed none. | **Was looser; repaired.** Voters must find that cut valid. |
| The simulator's `calm` | Waits up to 5 s for a first block before operators die for good. | **Looser, as the product is.** A first start now needs every operator. A network that the storm kept from starting has 5 s for that and 5 s more for receipts. All other runs are judged as before. |
| `TestALeaderThatDoesNotStartIsBlamedAsTheGraceEnds` | Starts on disks that have run. | The same limit. A first start without the leader is no longer promised. |
| `TestTrapPendingReferencesAndUncutEntriesCrossTheSeamInOrder`, `TestTheOnlyBodyOfAPendingTransactionSurvivesJoins` | List directly, past doors that shed at random in a storm. | The same demands on the order. These transactions no longer pass a door. |
| The judge's `published` | Passes over lost machines. | As strict. A lost machine runs no process, but in the one new story that marks a live one. |
| The judge's `export`; suspensions; `Draw` | Reads the first operator's reports whole; suspends machines with wrong clocks too; draws one more flag, last. | Stricter. Seeds keep their faults. |
| The simulator's `settleWithin`, last probe and `runUntil`; `TestOverloadIsShedWhenAllAccountsShareAFrame` | [Restored](bug-y2-loosened-tests.md). | Stricter. |
| `solo.Audit` | Sets no `ToHeight`. | As strict. Without `Resume` it had no effect, and the request still names the height. |
| The lab's merged sessions | Time and cut the connection last written to, not the last dialled. | As strict. Either may at times be a lookup's, so a `reconnect` fault can miss the stream. |
| `TestOneRequestForARenewalProvesNoDiskStale` | Replaced by `TestOnlyAnOperatorThatSaysSoIsNamedAsStale`. | As strict, for the new rule. It also demands that blame ends. |
| `TestALeaderFetchesWhatItOwes` | Demands the older cut where it demanded none. | As strict: the exact cut, and a valid one. |
| `TestField19PruningSparesWhatIsNeeded` | Adds a filler block. | As strict. Of five planted faults it finds two (the floor's address, the open table). It missed the other three (the floor's position, its durability, no floor yet) on 42c9e56 too. |
| `TestMissingRespectsRetention`, `TestOnlyHolesThatWillBeFilledInviteARetry` | Expect the weighed window, not the guessed one. | As strict: exact ranges and codes. |
| The lies of `catchup_test.go` and `holes_test.go` | Follow an answer that now has many pages. | As strict: the same lies, limits and seeds. |
| `FuzzRecords` | One encoding only for catalogs of the present version. | As strict for what is written. Older ones are only read. |
| `TestItCanStartLateAndFillTheHoleLater` | Replaced by `TestALateStartIsKeptWithTheArchive`. | It asserted the bug. `refill_test.go` tests the filling of holes. |
| Four tests of the 2 s that an outage kept, in Go, TypeScript and the crowd | Replaced: all is kept, and sent in order. | They asserted the bug. What expires unsent has its own test. |
| `TestALateRefusalForExpiryIsLookedUpFirst`, `TestAdviceGoesToStreams…` | The expiry lies further back. | The same demands. `TestExpiredIsNotSaidWhileTheFeedMayStillOrderIt` covers the time between. |
| `TestTrapAStrangerCannotUseAReservedDoor` | A refusal, not a closed stream. | As strict on what is checked and listed. The close was the bug. |
| `TestCallsPassAndStuckOnesHoldUpNothing` | Another address ousts a stuck call. | The bound is still demanded. The refusal at the limit is left to `TestSlowReadersCannotBlockAnExport`, on the same code. |
| `TestOnlyLiveDoorsThatAreOpenToAllAreOffered` | One URL for each door. | As strict: exact lists. |
| `TestAMistypedDataDir…`, `TestAnOperatorWakesAfterAStandIn…`, `TestSlipsInFiles…`, `TestAJoinLeavesTheLink…`, the clients' fixtures | Set-up only. | As strict. |
| `TestAClientCanGetAnHonestLanePutOutThroughTheDoors` | Marked as a known bug. | As strict: it still fails if no map shows the bug, or the lane stays out. |
| `TestSuspendedMachineStepsForward`, `TestAnAskerLearnsWhatItLacks`, `TestAMovedOperatorCalls…`, `TestAnAuditGoesOnAtAnotherSource`, `TestAnOperatorThatHasForkedItsLaneIsNotReady` | More cases and demands. | Stricter. |
| `BenchmarkServing`, `BenchmarkCrowd`, `BenchmarkTenBillion`, the solo stand-ins | Follow the product. | They judge nothing, but for the count of answers in the first, which is now at least one. |
| Check `operator-takes-other-networks-folder` | Does not wait for four of five at a first start. | It no longer shows that the other four run, which they cannot. Stricter on its subject: the refusal's cause, and that the folder still serves. |
| Check `ts-follow-held-by-one-liar` | Signs each page with a new key. | The same demand. Its author found that the copy passes on 42c9e56 too, so it is no evidence of the fix; `follow.test.js` is. A stricter copy, with a shorter pause and a slower reader, holds, and fails once each connection is given a new pace. |
| A tester's script, `full-disks-drop-the-window` | Frees the disks and restarts before it reads. | **Looser on availability, as the product is.** Operators on such full disks now stop, and the original counts that as loss. As strict on what survives. |

### Chance failures

The new tests that use real time ran 10 to 20 times in several copies on two cores. Those of the client, doors, follower, command line and links also ran under the race detector, with their processes paused at random.
Every `knownbug.Always` test on simulated time gave the same words in each of four or more runs. The follower's two use real time: neither failed in about 100 runs with pauses, and by reading neither depends on timing.

| Test | Cause | Cure |
|---|---|---|
| `TestSilentLinkIsDroppedAndMadeAgain` failed twice on starved cores. | Both ends now dial, here within 50 ms of each other. If they cross, the one message may go on the spare connection. With writes slowed on purpose it failed 4 of 222 runs. | One end dials, as on 42c9e56. With writes slowed, 0 of 255 failed. `TestAMovedOperatorCalls…` has both dial. |
| `TestAnAuditGoesOnAtAnotherSource`; not seen to fail. | Its sources could trail the operator that gave the receipt. | It first sees that they have the block. |
| `TestFollowLeavesAnOperatorThatGainsSlowly`; not seen to fail. | A goroutine on real time could date a page of its simulated history. | The caller's page is made under one lock. |

# Are the changed tests as strict as before?

A model that had written none of the changes read every change, since 42c9e56, to a test, judge or outside check that existed then.
It wrote the repairs named here, and nobody else has checked those. A verdict rests on reading unless it says that the product was broken on purpose.
Tests that only gained cases, or followed a new name or signature, are left out.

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

## Chance failures

The new tests that use real time ran 10 to 20 times in several copies on two cores. Those of the client, doors, follower, command line and links also ran under the race detector, with their processes paused at random.
Every `knownbug.Always` test on simulated time gave the same words in each of four or more runs. The follower's two use real time: neither failed in about 100 runs with pauses, and by reading neither depends on timing.

| Test | Cause | Cure |
|---|---|---|
| `TestSilentLinkIsDroppedAndMadeAgain` failed twice on starved cores. | Both ends now dial, here within 50 ms of each other. If they cross, the one message may go on the spare connection. With writes slowed on purpose it failed 4 of 222 runs. | One end dials, as on 42c9e56. With writes slowed, 0 of 255 failed. `TestAMovedOperatorCalls…` has both dial. |
| `TestAnAuditGoesOnAtAnotherSource`; not seen to fail. | Its sources could trail the operator that gave the receipt. | It first sees that they have the block. |
| `TestFollowLeavesAnOperatorThatGainsSlowly`; not seen to fail. | A goroutine on real time could date a page of its simulated history. | The caller's page is made under one lock. |

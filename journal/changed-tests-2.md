# Are the tests changed since c82f203 as strict as before?

A model that had written none of the changes read each one, and also the repairs of [the reading before](changed-tests.md) and the tests changed after it.
A verdict rests on reading unless it names a run. Tests that only gained cases, or followed a new name, are left out. Nobody else has checked the repairs.

| Test or judge | Change | Verdict |
|---|---|---|
| The witness's stamps | Count by reference until the naming. | **Was looser; repaired.** It took the naming from the reports, so a new network that never counted by ID would pass. A new network must now do so from its start, and an upgraded one must set the naming. **Still looser, as the product is,** just after an upgrade. |
| "Received" in the promises | Excused that time. | **Was a weaker promise 3; restored.** It is a known issue, with `TestEverySignatureReportsItsIDJustAfterAnUpgrade`. |
| The witness's `old-clients`, and its promise | The old `audit` must pass its own blocks, and refuse the rest by their version. | **Looser, as the product is.** Release 87afc58 promised that its `audit` goes on working. It cannot know a later rule, so this is a cost of counting by ID. |
| `TestTrapASlowDoorCannotHoldTheLane`, `TestTheDeskHearsOfWhatADoorMissed` | The lane may wait 1 s for a silent door, not 100 ms. | **Looser in time, as the product is,** and stricter on order: the late frame must be turned away. The promises lost an excuse. |
| `TestWhatADoorReadInTimeIsListedOrRefusedAtOnce` | The passed frame is held up for 2 s, not 300 ms. | **Lost a case; repaired.** After 300 ms it must now be listed. |
| `TestNoFrameIsPassedWhileItsDoorSaysThatItIsCheckingIt` | Time passes in turns, not in one step. | **Lost a case; repaired.** Nothing bounded the wait of a core that wakes. `TestACoreThatWakesWaitsOnlyBrieflyForADoorThatHasHung` does. |
| `TestSavedRangesAreCompleteOnlyIfAllOfThemIsChecked` | A late file with no blocks before it passes as not `complete`, where it failed. | **Looser than c82f203, on purpose.** That is what 87afc58 documents, and the blocks are named. With `--from` it still fails. A script that wants all checked must give that, or read `complete`. |
| `TestADiskThatFilledWithoutAReserveIsPruned` | A plain test, with another log, and a start in place of `Maintain`. | As strict for a start: run again with one, the old set-up is pruned and keeps every position. A node that is running still only says what room it lacks. |
| The keepers' `settle` | Orders one more block if the last has no certificate. | As strict. The set-up logged a block as final that nothing could prove. All blocks are still judged. |
| `TestAStreamWaitsUntilItsRefusedOrderIsReleased`, `TestACallWaitsForARefusalInItsOwnFrame`, `TestAnotherAccountPassesNoCallThatWaits` | Other accounts wait too. | Stricter. The first asserted the bug. |
| `TestADoorIsWaitedForThoughItIsSilent`; TypeScript's test of marks | Any door; more accounts and a relay. | Stricter. |
| The tests of a replay, the longest tick, full disks and past addresses | Share their set-up. | The same seeds and limits. |
| `TestReleasedDataOpensWhole` | Knows what was in flight by its position, not its time. Every release restarts its lane. | As strict. Stored blocks always have old times, so the least count of those is no lower than theirs. |
| `TestOneFetchServesAllTheBlocks…`, `TestALaneThatGrowsOnAnotherBranch…` | The clock reaches the segments before the verdict; the restart is 2 s ahead, not an hour. | The same demands on fetching, and the same limits. |
| `TestTheEditionsAgreeUntilALaneReachesTheCap` | Compares with the third edition, not the latest. | As strict for that. The fifth counts time, so its checkpoints must differ. |
| "Outlasts any outage", in the clients' manual | Now "can outlast". | **Weaker, as the product is.** An ID whose only holder is away for minutes while the rest go on is now abandoned on a quiet network too. It has no receipt. |
| `TestADiskIsPrunedWhereverItsTablesBegin` | Replaces `TestADiskIsPrunedThoughItsLastTableBeginsInItsSecondFile`. | Stricter. The old case is its first. |
| The four repairs of 9cd2d65 | | Sound, and none looser. The third digest comes from the product, so it only guards against change. |
| The tests changed from 6d885d0 to c82f203 | Add cases. | None is looser. |

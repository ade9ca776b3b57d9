# Are the tests changed since 5c5849b as strict as before?

A model that had written none of the changes read each one, and compared the manual with 5c5849b's. A verdict rests on reading unless it names a run.
Tests that only gained cases, moved, or followed a new name are left out. A second model then read the repairs and [the later changes](#later-changes).

## Tests and judges

| Test or judge | Change | Verdict |
|---|---|---|
| `TestUncheckedForgeriesCostOnlyTheirStream` | Let the desk refuse any number of the named account's checked calls, if four got in. | Was looser, and is as strict again since 95a7450. Its verdicts must equal those of a door that met no forger. |
| `TestTrapAFloodIsShedBeforeLightClientsAndBeforeStampsGoStale` | A flood is thinned by lot after 295 ms, where all was refused after 60. Half of what can only be late could be taken. | **Still looser, as the product is.** 95a7450 raised both shares to 80%, where 5c5849b demanded all: twelve runs gave 89 to 100%. It now also demands that each frame is listed or refused, and that none is late. |
| `TestLateDoorsCatchUpByRefusingTheSameFrames` | Two doors' backlogs differed by 40 ms, not 1 s, and they could disagree on 30 frames, not 15. | Was looser. Since a8876ff a door remembers a backlog again, and the test is word for word 5c5849b's. |
| `TestWhatWouldBeRefusedIsNotChecked` | Up to 55 of 1,000 may be checked and then refused, where none could. | **Looser, on purpose:** doors check 5% more than is admitted. |
| `TestAStarvedDoorStillShedsWhatIsNoTrickle`, `TestALateFeedShortensTheWaitForATurn` | A door sheds later. A wait and the feed's lag may add up to 4 s, not 2.5. | **Looser in time, as the product is.** The assertions are the same. |
| `TestOneRefusalDoesNotHoldAClientThatReleasesNothingForEver` | The stream is closed after `max_expiry_ms`, where it went on within 8 s. | **Looser, as the product is:** see below. |
| A lab run's last wait for `ready` | Skips every liar but a withholder. | **Looser,** since it also skips one that was never put out. No promise covers a liar. |
| `TestWhatADoorReadInTimeIsListedOrRefusedAtOnce` | The refusal may be `behind`. | As strict: exactly one comes at once. |
| `TestOnlyLanesThatGoOnBreakingUpFramesArePutOut`, and the simulator's two stories of a lane that is out | A liar breaks the frames, since a client no longer can. One case tested a deleted condition. | As strict, with the same limits. |
| `TestPatienceEndsWithTheCongestionThatRaisedIt`, `TestAdviceGoesToStreamsThatGetHeadsAndWithRefusals`, `TestARefusedAccountLeavesOthersRoomToWait`, `TestTheOfferIncludesAllThatDoorsRefuse`, the crowd's tests, the heap's goal | Another set-up. | As strict. |
| `TestAPostThatDoesNotWaitIsNotAcceptedWhileOnlyThisNodeHasIt` | Its backend never confirms. | As strict, together with `TestA202OutlivesItsOperatorsDisk`. |
| What all refuse after a lost copy, in both clients | Must be sent again, and released only after its receipt. | Stricter. It had asserted a bug. |
| `TestALeaderIsBlamedOnceFPlusOneHavePreparedAnotherBlock`, `TestReleasedDataOpensWhole`, six tests of known bugs | Demand the very reason, one more release, and the cure. | Stricter. |
| TypeScript's tests of advice | Read `notSent`, not the message. | As strict. |
| The simulator | Finite processors, held links, expiries at their limits, and one more rule. The census no longer walks into the judge. | Stricter. The limit on a replica's memory is the same. |

## Later changes

These came after 2dccacf, and are compared with that commit. The verdicts rest on reading.

| Test or judge | Change | Verdict |
|---|---|---|
| `TestALeaderThatBreaksUpFramesIsDeposedAndItsLaneLeftOutUntilItIsNeeded` | The flood lasts 5 s, not 4, before a liar that lists frames backwards must be out. | **Looser by 1 s, as the product is.** The liar that lists them singly has the same limit. |
| `TestFramesWaitForRoomInTheLaneAndGoOldestFirst`, now `TestHeldFramesGoOldestFirstAsTheLaneHasRoom` | Its frames wait behind a refusal. It has no newcomer, and no longer demands that clients hear no refusal. | **Looser.** The newcomer went with a deleted rule. The other demand could have stayed, for `busy`. |
| `TestAStreamWithNoQueueTakesNoRoomFromFramesThatWait` | Replaced by `TestTrapNoFrameWaitsForRoomUnlessARefusalHasHeldIt`. | It tested the same deleted rule, which 5c5849b never had. The new test is as strict about the opposite one. |
| `TestNotesOnRunsChangeNothing` | Compares the skipped and ignored references, not their counts. | Stricter for skips. **Looser in one way, as the product is:** a reference may be named as ignored again. |
| The other three tests of waiting for room, and `TestARefusedAccountLeavesOthersRoomToWait` | Frames wait behind a refusal, and only refused calls are released. | As strict. The assertions are the same. |
| `TestTrapAClientThatPicksOnMoreThanFOperatorsInTurnMakesNoneRefuseAll` | Three to nine victims, where it had nine. | Stricter. |
| `TestAClientThatKeepsFramingOtherwiseForOneOperatorGetsNoLanePutOut` | A longer flood, with each frame on another connection. | Stricter. |
| `TestCommandsUseTheEnvironmentsProxyAndAFollowerLogsWhyItCannotConnect` | Its proxy drops `Upgrade`, and takes `CONNECT`. | Stricter. |
| The sender's stage | Each call has an ID of its own. | As strict. |
| The simulator | Some seeds have a surge, and a paused stream's backlog counts as unread. | Stricter. |
| `BenchmarkRefusal` | Sorts frames by their lots, and leaves out those near the level. | It asserts nothing, but no longer times a frame that is checked and then refused. |

## The looser ones again

A model that had written none of them went through the looser tests above, and four that changed with bundles.

| Test or judge | Verdict |
|---|---|
| `TestHeldFramesGoOldestFirstAsTheLaneHasRoom` | Restored: no client may hear `busy`. |
| A lab run's last wait for `ready` | Restored as far as the product allows. A liar that 5c5849b waited for is excused only while it says that its reports are left out. |
| The flood's 80%, the 55 checked in vain, the later shedding, and the backward liar's 5 s | The product is looser, each by a design for overload. Not changed. The README's known issues now say so. |
| The stream that is closed, and a reference that is named as ignored again | Left. The first is in the wire format and the changelog, and no client can see the second. |
| `TestField06BodilessReferenceCannotPinMemory` | Allowed 160 IDs, where at most 140 are kept. It now allows just the checkpoint's window and those of the last 10 s. |
| The simulator's excuse for liars' untaken segments | Was far too loose. It summed every listing in every such segment, stored or not: 1,145 units in one seed that needed 31. It now counts the distinct units in those that the operator holds. Live liars need it too. |
| The lab's promise 6 for a bundle that a liar lists out of turn | Was excused against every other unit, and now only against those that a liar lists. One doubt still covered the rest of its chain, since stamps do not show when a predecessor was decided. |
| `TestOperatorsDenyWhatWasNeverOrderedAndNothingElse` | Had stopped waiting for running operators to forget the IDs, once that took 10 s. It waits again. |

## Three that had no second reader

| Change | Verdict |
|---|---|
| The seam's test expects format 1 of the command (e555d1c) | As strict. The command went back to format 1 on purpose in 315edde. A stream's bundles are still demanded, and the command now has one try. |
| The checker excuses promises 3 and 7 where a liar was out of turn | Looser than it had to be, in two ways, both mended. The excuse covered the rest of a chain, and now ends at a bundle that was sent after its predecessor's receipt. And it took a present liar for honest even where f allowed leaving out both. Two tests had excused a bundle whose predecessor was long decided, and now keep that one pending. |
| The simulator's crowd releases a frame without a faulty operator's refusal (9830e28, 43c2e27) | Fair. No judge or limit changed. The real client gives any last f operators a second from sending, and the crowd does so only for the faulty. So the simulator cannot show a slow honest operator ordering a released frame, which is a known issue. |

## Promises and limits

No promise was reworded to say less. These changed beside them.

| Change | Verdict |
|---|---|
| An ordered stream that releases nothing is closed. | Fair. 5c5849b's manual already says to release every refusal, and its clients do. The early end of the hold swapped open calls. The changelog did not mention the closing, and now does. |
| A refused frame is watched, and looked up, only by its first transaction. | Weaker, though 5c5849b watched only if it had room, and not at all at a late door. It had no upgrade step, and now has one. |
| Unknown variables and query parameters are refused, and a first start needs a marker. | Each breaks some set-up, for a gain, with its step. |
| An operator that a client makes break up frames refuses all clients for 2 s at a time. | Better than being put out for a minute, but not harmless: a client can do it to as many as 2f at once. That has since been [cut to f](charging-for-entries.md). |
| An operator that was put out does not lead for 32 minutes. | An honest one can lose its stints so. At least f+1 honest ones keep theirs. |

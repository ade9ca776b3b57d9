# Are the tests changed since 5e0f9c8c as strict as before?

A model that had written none of the changes read each one, up to b7f22e93. A verdict rests on reading unless it names a run. Nobody else has read the restored tests.
Tests that only gained cases, or followed a new name or message, are left out. So are those written since that release. No seed was replaced.

## Looser with no good ground, and restored

All of these ran and pass.

| Test or judge | Change | Now |
|---|---|---|
| The simulator's upgrades | They start on the edition before the newest. With edition 7, none began without bundles any more, though no line had changed. | `TestSeedsThatUpgradeFromRulesWithoutBundles` starts them on edition 5. Its seed 125 halted an operator from c00741f1, and passes at 35033ed6, which has the fix 4d18a38f. So did all 151 upgrades among the first 1,000 seeds. |
| `TestNoLeaderChoosesItsTakerAfterTheCancel` | No longer a known bug, but lost its calm setting and its limit of 600 ms. | Both are back, for editions 6 and 7. |
| The vectors' receipt at the seam's height | Rightly moved from 100 to 99, as it contradicted the seam. That left no valid vector at the boundary. | Go, TypeScript and Python must accept the seam's own certificate after pinning. |
| TypeScript's test of the old clocks of waking nodes | The machine is 20 s behind, where it was ahead. | Both directions have a test. |
| `TestField19AnOperatorThatDivergesStops` | Counted operator 1 as faulty, to excuse it from one new rule. That excused it from older rules too. | It is excused from the new rule alone. |

## Looser, as the cost of a fix

| Test or judge | Change | Verdict |
|---|---|---|
| `TestAnIdleNetworkMakesFewBlocksAndGivesItsLeaderNoSlack` | The settled time may trail by 1,600 ms, not 800. | Edition 7 holds it for a second agreement. A run gave 1,058 ms. `lab/sim/settling_test.go` keeps the old limit: edition 6 must meet it, and edition 7 is expected to fail. |
| `TestTheFirstTransactionAfterAQuietSpellWaitsForNoIdleTimer` | A taker's delay may end six ticks late, not four. | The same cause, and kept in the same way. A run was under 1 ms short of the old limit. |
| `TestField06MemoryIsFlatAndALaggardJumps`, `TestALeaderThatDoesNotStartIsBlamedAsTheGraceEnds`, `TestALeaderThatIsNotBackAfterABlackoutGetsNoGrace` | Exactly one more view change. | A start must not vote in a view that an earlier process can have used. The time limits stand. |
| `TestPreparesFollowOneChain`, `TestTrapAStartThatMayHaveMissedTheSeamAsksTheNewCommittee` | No prepare straight after a start. | The same cause. They now forbid it. |
| `TestReleasedDataOpensWhole`, `TestReleasedDataCrossesTheSeamAndTakesBundles` | The first wants one lane restart for every release. Both let a folder with a volume shut out 5c5849b. | A start leaves its old chain, and that release passes over volumes. In a run of the first no folder had a volume, so the old demand still applied. |
| `TestAnyCallOfABundleIsServedByPositionAndByID` | One bundle's calls may pass the limit of bytes, where only one call could. | A page carries the whole bundle anyway. A new test bounds a reader's total. |
| `TestOneAddressCannotTakeAllOfAFollowersInquiries`, `TestAFewAddressesCannotStarveAnothersInquiries` | Only unanswered inquiries keep their places. | That is the fix. The shares are the same. |
| TypeScript's test of a held horizon | A relayed bundle waits 130 s, not 10. | It ended as unknown while its proof was on the way. |
| Go's and TypeScript's tests of Heads that waited out a pause | A clock that went back is believed after 2 s of running, not 2 s of any kind. | The old rule was the bug. They play more pauses. |
| Both clients' tests of refusals, `lab/crowd`, `lab/load` | They set `EndOnRefusal`. | The demands stand, but no longer on the default, which has the smaller `sequel` tests. **The lab's load does not show the default in an overload.** |
| The witness, `TestBadInputIsNamedAndDisturbsNobody` | A format 1 call may end with a proof of never. | The witness takes that only near an outage, and only if the feed lacks the call. |
| `TestANeverReachesItsUserAndTouchesNoOther` | The receipt is null, not an error. | Wallets need that. The status call must give the reason. |
| `TestAnIdleClientSendsNothingAndKeepsItsConnections` | One probe is allowed if the dial took over 500 ms. | A slow greeting gives an old time, so the client asks again. After a quick dial it must still send nothing. |

## As strict, or stricter

| Test or judge | Change | Verdict |
|---|---|---|
| The judges of consensus and of the simulator, `lab/check` | Fewer excuses for an old disk. New rules for takers, cuts and races. | Stricter. |
| Two known bugs of double votes; the audit of a saved range | Ordinary tests now; status 0 is refused. | Stricter. |
| `TestAnOperatorThatHasForkedItsLaneIsNotReady` | A twin makes the fork. | The same demand. Its old story must now give no fork. |
| The lanes' tests, the ledger's crowd, the simulator's stories | They run under edition 7. Two cuts follow its threshold of f+1. | As strict. Edition 6 keeps its own test of the threshold, 30 seeds of the ledger, and the simulator's upgrades. |
| `TestARefusedAccountLeavesOthersRoomToWait`, `TestALargeSendIsCutIntoBundlesAndASmallOneNeverIs` | 13 frames, not 14; 63 and 37 calls, not 62 and 38. | Still exact, for the new sizes. |
| `TestWhatWaitedBehindAHoleIsListedNoFasterThanItBecomesFinal`, the model of admission | A sync after each commit; operators keep a window. | They follow the product. No limit changed. |
| `TestTheFirstCallAfterTheWallClockJumpsGoesByTheOperators`, `TestEachAwaitedIDEndsByItsOwnExpiry`, Python's trap of a wrong clock | A sleep moves the time; a far ID ends; a measured client signs. | The limits stand. |
| `TestDoorsOutlastTheirCores`, the stand-in door of `doorlink` | Waits until every door serves; gives one time. | They mend races in the tests. The demands stand. |

The changes that came with `EndOnRefusal` went when [that fix was undone](bug-format-1-ends-on-a-refusal.md), and came back with it.

## A false alarm in `streams-under-faults`

Four runs, mostly on few cores, each called one proof of never forged. Two readings blamed [a new rule for retired keys](bug-retired-keys-forge.md), and were wrong: the alarm outlived that rule. A saved record showed two Sends that the Stream had gathered into one bundle. The proof verified and named that bundle, as `NeverError` says. The check demands that it name each Send's own first call. [An adapted copy](changed-tests-6.md) accepts a proof that names the call's bundle.

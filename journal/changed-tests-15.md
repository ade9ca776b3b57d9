# The tests that the fixes after 2dc86d12 changed, read again

Model testers that wrote none of a fix read each existing test that it changed. This lists those that are not simply as strict.

## Looser, or reversed

| Test | Change | Verdict |
|---|---|---|
| `TestTakersGoOnAndPassNoCancelThoughShortStallsRecur`, `TestTakersGoOnThoughTwoOperatorsPauseBrieflyEveryFewSeconds` | Takers must go on with gaps of 6.5 and 7 s, from 3.6 and 4 s. | As strict for cancels, and [the proof](one-wait-for-makers.md#no-rule-gives-both) holds. It is a real loss for takers. The old form is an expected failure. |
| `TestAMakerThatOnlyReplacesItsQuoteKeepsItsRoom` | It demands admission, where it demanded a refusal. | Right. |
| `TestTakersWaitForCancelsThatTheFreePartCannotHold` | Reversed, within these fixes. | Right: it demanded a hold that any key with no pass could renew for free. |
| `TestTheWaitsOfRealStepsCostLittleOfThemWithNoOperatorToSpare` | It plays six traces. Two are expected failures with no ceiling. | Both met their limits before, so that is a regression. It is a known issue. |
| `TestALaterKeySpendsNoNonceTwice` | It no longer bounds a lasting key's memory. | By design. The check on double spending is unchanged. |
| The follower's tests of words and drafts | They went with their code. | No liar may close an expiry, which is now tested with a lone one. Nothing tests a follower of 0.7.0 behind an upgraded one. |
| `TestAJoinBringsTheProofsThatPeersHave…` | The wanted proofs must be among those returned, where it checked the exact list. | Slightly looser. |
| `TestAnOperatorWithLessMemoryThanItsPeersStaysWithinIt` | Deleted. | Its model kept all IDs in memory. `TestATableStaysWithinItsLimitAndTwoBytesAName` takes its place. |
| The judge's [two](bug-judge-missed-a-chain-that-never-left.md) [corrections](bug-judge-asked-twice-about-a-disk.md) | Each removes a false alarm. | Otherwise as strict. |
| The outside check `rejoining-overruns-memory` | In a copy, the four peers have 1 GiB, so that they carry its load. | The victim's limit, rate, outage and verdict are unchanged. It holds at 433 of 512 MiB, and fails at 725 on a build that keeps a window whole. |

## Stricter again

`TestWhatIsAdmittedOnceASlowdownIsKnownIsFinalInTime` must show its bug in every run, and `TestNoCallWaitsFiveSecondsThoughANeededMachineFallsToAThirdInFits` has its first seed back.

## Rules that no test guards

Testers took pieces of the fixes out in turn. No test noticed the loss of `room` in the door's `noteCost`, `owe` in the sender's `take`, or the window's check that it has measured a path. Only Go's test guards the rest that cancels take after a side connection falls silent.

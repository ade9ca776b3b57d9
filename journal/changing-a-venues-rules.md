# Changing a venue's rules

## The problem

A model tester followed the manual: stop one copy, upgrade it, and start the others from its folder. The others traded on meanwhile. A maker was told `sold at 7`, the sale was then gone, and the maker resumed from `next` with no error (`upgrade-by-the-manual-takes-back-a-fill`). Rules changed wherever one copy had stopped, and a cursor named no history.

This round's fixes also change ten rules of the executor and the book. Folders of 0.7.0 must keep their results, and its copies must be upgraded one at a time.

## One position

`Config.StopAt` stops a copy when it sees that entry, after the takers that the entry releases. There a live copy and a replay have the same state. Stopping at the end of the position before would not do, since a live copy may have had a later certificate.

`Open` still takes new rules after any clean stop. A copy cannot know whether others exist, and a venue with one needs no position. The change goes into a chain of hashes in the state, so copies that changed elsewhere have other hashes.

## Cursors

| Option | Verdict |
|---|---|
| A name of the history beside `next` | Exact, but readers of 0.7.0 do not send it. Kept as `history`. |
| The history in the high bits of `next` (argued) | JavaScript holds 53 bits, and ten years at a million events a second take 48. |
| Numbers skip ahead at a change, by 2^36 and up to 2^45 more, from the hash | Chosen. A copy that went on under the old rules gives numbers in the gap. One that changed elsewhere is in the gap or far ahead, but for about one time in 4,000. |

A copy that replays from the start under other rules numbers from 0, as 0.7.0 did. Only `history` tells it apart.

## The rules of 0.7.0

| For a stored folder | Verdict |
|---|---|
| Change at the restart (argued) | Each copy changes elsewhere, which is the bug above. |
| Keep the old rules until told (argued) | Takers go on beating cancels, with only a warning. A new copy disagrees. |
| Refuse the folder without a position (argued) | A folder whose results would be the same does not open. |
| Run while both rules agree, and stop where they differ unless a position was given | Chosen. |

Each changed rule asks `NewRules` only where it would give another result. The first yes marks the state and skips the numbers. Until then the hashes are those of 0.7.0, so old and new copies can be compared during an upgrade. For that, the hash begins with the old magic line, and the one new table is left out while it is empty. The question must not depend on which certificates a copy got, so a switch asks it only at an entry.

A killed folder's log shows what 0.7.0 told past its snapshot. That part is repeated under the old rules, and a position within it is refused.

On two feeds of 150,000 calls that reached every changed rule, the old rules gave the logs and hashes of 0.7.0's own code. With the new ones from the start or from position 90,000, a replay equalled a live copy that restarted seven times.

**Cost.** The snapshot's format is 2, from 19852fef, and 0.7.0 refuses it. The first start writes one snapshot. Each change of rules seals a block of 4 MiB. The old rules stay in the code, as ten conditions and `worstOf`. A new venue's numbers skip once, at the first call where the rules differ.

**Tests.** `TestCopiesChangeRulesAtOnePositionAndRefuseOtherHistories`, `TestTheOldRulesGiveTheLastReleasesResultsAndHash`, `TestAllCopiesLeaveTheOldRulesAtOnePosition` and `TestNewRulesTakeBackNothingThatWasTold`.

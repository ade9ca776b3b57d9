# An honest operator could sign twice at one rank

| | |
|---|---|
| Found by | Model testers and a model reviewer, by reading and in scripted tests. One run saw a leader propose twice after a blackout. |
| How it showed | An operator that was rolled back with its notes prepared two blocks at one rank and forked its lane, if no answering peer exposed it. Among enough liars to fork the network, it committed both chains, and the evidence blamed it too. |
| Cause | A start went on in its old view and on its old chain unless somebody proved the disk stale, and liars can withhold that proof. Nothing remembered a commit once its block had been undone. |
| Fix | Every start restarts the lane, and votes only after the last view that it can have entered. It still signs timeouts, so all can restart at once. A renewal is not rationed if those who ask for it leave no quorum. Each view remembers its commits. |
| Test | `ROLLBACKS` in the model, `TestAnOldDiskThatNoAnswerExposesSignsNoConflict`, `TestAnOldDiskThatNoAnswerExposesDoesNotForkItsLane`, `TestConflictingQuorumsOfPreparesGetOneCommitForEachRank` |
| Cost | Each restart costs a renewal, which pauses output for a few round trips. A model tester found that a rolling upgrade then raised `TidewaterLeadersChurn`, so that now counts only changes of leader. A third start within a minute may wait 20 s for its vote. Peers of 5e0f9c8c ration it even when the quorum needs it, so with f dead it costs them a healthy leader and up to 2.1 s. |
| Tried and failed | Waiting n views, as a stale disk does, often took a second renewal, since a new leader's view did not count. A leader that kept restarting then used up its ration. |

## What is left

**A quorum that is rolled back whole can give a position twice.** Take one run in which all lose power for an hour, and another in which they run for that hour and are then restored. Every disk, clock and message is the same afterwards. The first must resume unaided, so the second does too.

**A snapshot that includes memory has no start.** Nor has a process that wakes after a stand-in. See [the entry on waking](bug-waking-beside-a-stand-in.md).

**The lab's stand-ins.** `tidelab solo` has one view, and its leader used to propose before operator 0 had finished starting. After this fix that operator waited for a renewal, and 3 runs of 5 never began. The stand-in now waits for its first segment.

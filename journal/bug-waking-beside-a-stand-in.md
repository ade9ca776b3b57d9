# A process that woke could vote where its stand-in had

| | |
|---|---|
| Found by | A model reviewer, by reading. |
| How it showed | A process was paused, and a stand-in ran with its key. The first woke, entered the stand-in's view, and prepared whatever a lying leader gave it, before any final block showed it the other's reports. |
| Cause | Only a start asked which views the key could have voted in. |
| Fix | A stand-in is a start, so it votes only after the view in which the first process paused. That view therefore stays safe. After a gap of over a second in its clock, a process polls its peers, and votes in no later view until a quorum less one have answered. It then skips every view that their answers allow to have opened. No evidence is needed, so liars have none to withhold. |
| Test | `TestAProcessThatWakesVotesInNoViewThatAStandInCanHaveUsed` |
| Cost | A pause in which the view changed, as it does when the leader pauses, costs one renewal. Any other costs one poll. |
| Not chosen | Repeating the whole start-up exchange would stop the lane and cost a renewal at every stall, which starved processors could not afford. |

## What has no cure

**A snapshot that includes memory.** Take the snapshot just before a proposal arrives, and resume it twice with the same clock. A lying leader gives each copy another block. Until its vote has left, each sees exactly what a lone process would, and a lone process must vote. Asking the peers first does not help: the snapshot may be taken after their answers. Only a quorum's leave to sign that very block would, and that adds a round trip to every vote. `TestASnapshotOfARunningOperatorSignsNoConflict` is expected to fail.

**Two processes that both run.** If the stand-in is still running, or the first was only cut off, both may vote in the next view. They find each other out by the next final block that takes the other's reports.

In both cases the operator counts as one faulty seat. That gives no position twice while such seats and liars together are fewer than two quorums share: 3 of 5, or 9 of 21.

# A process that woke can vote where its stand-in did (open)

| | |
|---|---|
| Found by | A model reviewer, by reading. |
| How it showed | A process was paused, and a stand-in ran with its key. The first woke, entered the stand-in's view, and prepared whatever a lying leader gave it, before any final block showed it the other's reports. |
| Cause | Only a start asks which views the key can have voted in. |
| Test | `TestAProcessThatWakesVotesInNoViewThatAStandInCanHaveUsed` is expected to fail. |
| Tried and undone | After a gap of over a second in its clock, a process polled its peers, and skipped every view that their answers allowed to have opened. A model tester broke that twice on real processes. One liar that claimed a late timeout turned each ordinary pause into a halt of up to 14 s, or 19 s with two liars of nine. And it missed a suspended machine, whose monotonic clock stands still, and a stand-in that voted within 0.6 s. The old bug takes a breach of the runbook and a lying leader, so it is the lesser. |
| Rejected | Polling only when a link is made anew. A lying leader keeps its own link open, and so reaches a suspended machine before that has seen any link end. |

## Built, and not yet merged: leases

A process claims each link as it is made. The peer remembers the last process that claimed it, and vouches for another only in views that it has yet to reach. A process votes in a view once 2f peers have vouched for it there, which their timeouts do. This needs no clock, and no liar's word can put off a vote. It takes two new messages, and so an edition.

On real processes it prevented the second vote in three runs of three, and liars that withheld votes caused no halt by it. But the new messages shift the simulator's draws, and `TestStreamsInASurgeCutBackSoThatNoDoorRefusesThem` then orders 597 bundles of the 600 that it demands. Twelve seeds give 595 to 694 with leases, and 600 to 691 without. So that margin must be widened first.

A gap would remain if both processes run, or if 2f peers lie, did not vouch for the stand-in, or have restarted since. In a model, three vouchers of four close it, restarts apart. But five operators with one dead and one link cut would then halt at their next change of view, where now they carry on.

## What has no cure

**A snapshot that includes memory.** Take the snapshot just before a proposal arrives, and resume it twice with the same clock. A lying leader gives each copy another block. Until its vote has left, each sees exactly what a lone process would, and a lone process must vote. Asking the peers first does not help: the snapshot may be taken after their answers. Only a quorum's leave to sign that very block would, and that adds a round trip to every vote. `TestASnapshotOfARunningOperatorSignsNoConflict` is expected to fail.

**Two processes that both run.** If the stand-in is still running, or the first was only cut off, both may vote in the next view. They find each other out by the next final block that takes the other's reports.

In all these cases the operator counts as one faulty seat. That gives no position twice while such seats and liars together are fewer than two quorums share: 3 of 5, or 9 of 21.

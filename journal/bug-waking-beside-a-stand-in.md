# A process that woke could vote where its stand-in did

| | |
|---|---|
| Found by | A model reviewer, by reading. |
| How it showed | A process was paused, and a stand-in ran with its key. The first woke, entered the stand-in's view, and prepared whatever a lying leader gave it, before any final block showed it the other's reports. |
| Cause | Only a start asked which views the key can have voted in. |
| Fix | Leases of views, from edition 7. |
| Test | `TestAProcessThatWakesVotesInNoViewThatAStandInCanHaveUsed`, `TestAProcessAndItsStandInShareNoView` |
| Cost | Two small messages each way on a new link, and one to each peer at a change of view. A new committee's first vote waits for its peers to reach the seam. |
| Tried and undone | After a gap of over a second in its clock, a process polled its peers, and skipped every view that their answers allowed to have opened. A model tester broke that twice on real processes. One liar that claimed a late timeout turned each ordinary pause into a halt of up to 14 s, or 19 s with two liars of nine. And it missed a suspended machine, whose monotonic clock stands still, and a stand-in that voted within 0.6 s. |
| Rejected | Polling only when a link is made anew. A lying leader keeps its own link open, and so reaches a suspended machine before that has seen any link end. |

## Leases

A process claims each link as it is made. The peer remembers the last process that claimed it, and vouches for another only in views that it has yet to reach. A peer that has restarted vouches only where it may vote itself, which its earlier process never entered. A process votes in a view once 2f peers have vouched for it there. This needs no clock, and no liar's word can put off a vote.

Both messages are optional, so 5e0f9c8c skips them. They are sent in every edition, and so are in place when edition 7 begins to demand them.

A first build was held back, since its messages moved the simulator's draws, and a story of a surge then ordered too little. That was [a bug in admission](bug-cutback-leaves-a-queue.md#a-queue-that-came-back).

[More vouchers](limits-checked-again.md#leases) have since closed the next gap from 13 operators up.

A gap remains if 2f peers lie or never vouched for the stand-in: among five, one liar and one cut link. `TestAProcessThatWakesSharesNoViewThoughHalfItsPeersVouchForIt` is expected to fail. In a model, three vouchers of four close it. But five operators with one dead and one link cut would then halt at their next change of view, where now they carry on.

Timeouts need no lease, or operators that all restart could open no view. So until a final block exposes the stand-in, the first process's timeout may name a lower block than the stand-in committed. `TestAProcessThatWakesSignsNoTimeoutThatOmitsAStandInsCommits` is expected to fail.

## What has no cure

**A snapshot that includes memory.** Take the snapshot just before a proposal arrives, and resume it twice with the same clock. A lying leader gives each copy another block. Until its vote has left, each sees exactly what a lone process would, and a lone process must vote. Asking the peers first does not help: the snapshot may be taken after their answers. Only a quorum's leave to sign that very block would, and that adds a round trip to every vote. `TestASnapshotOfARunningOperatorSignsNoConflict` is expected to fail.

**Two processes that both run.** If each reaches half of the peers, both may vote in the next view. They find each other out by the next final block that takes the other's reports.

In all these cases the operator counts as one faulty seat. That gives no position twice while such seats and liars together are fewer than two quorums share: 3 of 5, or 9 of 21.

# A join waited for ever for a checkpoint that nobody could serve

**Found by** a model tester, on real operators of 0.7.0.

**How it showed.** After [the same crash](bug-a-join-lost-calls-with-receipts.md), two operators joined, the holder stopped, and the last two returned. Four of five were up on their own disks, and no receipt came until the fifth was back.

**Cause.** A joiner offered its new checkpoint at once, though it had only the names in the window and could not serve them. Two such offers vouched for it. The last two stopped ordering for it, with no limit, although their logs had all that they needed.

**Fix.**
- A checkpoint is offered only while the archive holds all of its window.
- Liars and 0.7.0 still offer what they cannot serve. So ordering goes on again once nothing has come for 1.5 s, or after 3 s in which nothing became final. The fetch goes on beside it.
- Fewer offers could make a new wait: each operator might lack a part of the window that another has, with backfill paused at all of them. So backfill now runs during a search that has found nothing. It also runs in a halt, once a peer has asked for a checkpoint in vain for 1 s.

**Tests.** `TestOrderingResumesAfterACrashThoughTheOnlyOneThatKnewOfACheckpointStops` and `TestALaggardThatIsNeededOrdersTheBlocksIfACheckpointOnOfferDoesNotCome` fail on 0.7.0's join.
`TestACheckpointIsOfferedOnlyWithItsWindow` and `TestBackfillGoesOnWhileNothingIsOnOffer` cover the service.

**Cost.** An operator that has joined helps no other joiner until it has refilled the window.

**Tests whose set-up changed.** Two tests kept an operator in `joining` by losing its requests, which no longer does so: `TestOrderingGoesOnWithFDeadWhileAnotherOperatorIsJoining` and `TestADeadLeaderIsReplacedWhileAnOperatorThatTheQuorumNeedsIsJoining`.
They now hold up its restoring, at the same times, and still demand that it is joining. `TestVotersThatReturnAfterABlackoutKeepWhatTheyVotedFor` demanded a join, which was the bug above. Its story and its other demands are as they were.

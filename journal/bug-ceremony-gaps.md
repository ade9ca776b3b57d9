# The ceremony failed in an outage, and checked too little

| | |
|---|---|
| Found by | A model tester of the operators' tools. The last two came from its leads and from running its scripts again. |
| How it showed | `committee submit` let all five operators move at once, and clients got nothing until they restarted. `fetch --await` gave up if nobody answered at first. The steps for a lost key left no `operator.key`. A leaver could be the last to hold some history. While ordering was stopped, `submit --force` failed, and `fetch` threw away the handovers that it had verified. |
| Cause | The check looked only at keys and liveness. A node that is behind cannot say that no later committee exists, and both commands took that answer for a failure. |
| Fix | `submit` counts seats that do not answer at their new addresses, refuses while no operator that stays holds the leaver's history, and goes on when nodes are behind. `fetch` saves what it has verified, and `--await` waits. The manual names the right file. |
| Test | `TestAChangeIsCheckedForSeatsThatMoveAndHistoryThatLeaves`, `TestANewcomerWaitsOnWhileNoNodeAnswers`, `TestTheCeremonyWorksInTheHaltThatLateAndLostKeysCause` |
| Cost | Moving more than f operators at once needs `--force`, unless they listen at the new addresses already. |
| Tried and failed | Nothing. |

# Restarts among older peers deposed healthy leaders

| | |
|---|---|
| Found by | A model tester, before any release had the bug. |
| How it showed | Three operators ran 5e0f9c8c, one was dead, and one was upgraded. From its third start in a minute, each start deposed the leader: 6 in 10 starts. |
| Cause | [Every start now needs a renewal](bug-an-honest-operator-signs-twice.md). The older peers ration renewals while they can count a quorum, and they count anyone who has not timed out. |
| Fix | Until the network has the newest rules, a start that the quorum needs times out of its view by itself. It could not vote in that view anyway. The older peers then grant the renewal. |
| Tried and failed | Waiting until the dead had been silent for 300 ms, and holding back if any one peer had answered, still deposed 2 leaders in 17 starts. Timing out as far as the renewal [let a liar stop receipts for 8.4 s](bug-liar-stretches-a-start.md). |
| Cost | The timeout counts as blame. If f liars hide from the start and add their own, the leader is replaced. |
| Test | `TestAStartThatTheQuorumNeedsTimesOutBeforeTheLeaderCanBeBlamed` |

# One operator, or one cut link, deposed a healthy leader

| | |
|---|---|
| Found by | A model tester that played a faulty operator. |
| How it showed | A faulty operator asked for a renewal and took the seat. Apart from that, cutting the link between the leader and one other operator deposed the leader within 5 s. |
| Cause | A wish for a renewal counted for every view before it. And a leader proposed only the freshest tips, which always owed more of the cut-off lane than it had yet fetched. |
| Fix | Renewals have [their own message and count](rejoin.md). A leader that cannot meet a cut's debts leaves out the segments that acknowledge what it lacks. |
| Test | `TestLiarsCannotTurnARenewalIntoAChangeOfLeader`, `TestCutLinksBetweenTheLeaderAndUpToFOthersDeposeNobody` |
| Cost | While the link is cut, blocks trail by a round trip more. In the simulator the lag peaked at 177 ms with all operators 20 ms apart, and at 380 ms with 60 ms. |
| Left | With every operator 100 ms from the leader one way, that round trip passes the limit of 500 ms, and the leader is replaced for being slow: `TestACutLinkDeposesNoLeaderThatIsFarFromEveryPeer`. |

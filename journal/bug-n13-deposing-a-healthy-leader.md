# One operator, or one cut link, deposed a healthy leader

| | |
|---|---|
| Found by | A model tester that played a faulty operator. |
| How it showed | A faulty operator asked for a renewal and took the seat. Apart from that, cutting the link between the leader and one other operator deposed the leader within 5 s. |
| Cause | A wish for a renewal counted for every view before it. And a leader proposed only the freshest tips, which always owed more of the cut-off lane than it had yet fetched. |
| Fix | Renewals have [their own message and count](rejoin.md). A leader that cannot meet a cut's debts leaves out the segments that acknowledge what it lacks. A voter adds to the limit the time that it would itself need for a fetch from its nearest peer. |
| Test | `TestLiarsCannotTurnARenewalIntoAChangeOfLeader`, `TestCutLinksBetweenTheLeaderAndUpToFOthersDeposeNobody`, `TestACutLinkDeposesNoLeaderThatIsFarFromEveryPeer` |
| Cost | While the link is cut, blocks trail by a round trip more. In the simulator the lag peaked at 177 ms with all operators 20 ms apart, at 380 ms with 60 ms, and at 770 ms with 150 ms. Where no two operators are near, a slow leader may trail by up to 400 ms more. |
| Left | A leader that alone is far from peers who are near each other is still replaced when it must fetch, by one that is faster. Allowing for the leader's own distance would let a liar choose its limit, by answering probes late. `TestACutLinkDeposesNoLeaderThatAloneIsFar` is expected to fail. |

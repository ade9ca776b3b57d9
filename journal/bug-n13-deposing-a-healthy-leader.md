# One operator, or one cut link, deposed a healthy leader

| | |
|---|---|
| Found by | A model tester that played a faulty operator. |
| How it showed | A faulty operator asked for a renewal and took the seat. Apart from that, cutting the link between the leader and one other operator deposed the leader within 5 s. |
| Cause | A wish for a renewal counted for every view before it. And a leader proposed only the freshest tips, which always owed more of the cut-off lane than it had yet fetched. |
| Fix | Renewals have [their own message and count](rejoin.md). A leader that cannot meet a cut's debts leaves out the segments that acknowledge what it lacks. A voter adds to the limit the time that it would itself need for a fetch from its nearest peer. |
| Test | `TestLiarsCannotTurnARenewalIntoAChangeOfLeader`, `TestCutLinksBetweenTheLeaderAndUpToFOthersDeposeNobody`, `TestACutLinkDeposesNoLeaderThatIsFarFromEveryPeer` |
| Cost | While the link is cut, blocks trail by a round trip more. In the simulator the lag peaked at 177 ms with all operators 20 ms apart, at 380 ms with 60 ms, and at 770 ms with 150 ms. Where no two operators are near, a slow leader may trail by up to 400 ms more. |

## A leader that alone is far

Such a leader was still replaced when it had to fetch, since its voters allow only for their own round trip.

| | |
|---|---|
| Rejected | Allowing for the leader's own distance would let a liar choose its limit, by answering probes late. |
| Tried and failed | A model reviewer had peers forward the lane once the leader asked. At 150 ms one way, noticing, asking, receiving and proposing take 600 ms, so the leader is gone before the first answer helps. |
| Fix | If a fetch would pass the allowance, the next operator sends the leader a copy of each of a lane's segments, whether or not a link is cut. The lag then stayed under 400 ms in 12 seeds of 12. |
| Test | `TestACutLinkDeposesNoLeaderThatAloneIsFar` |
| Cost | Up to 512 KiB a second to the leader, from each operator whose round trip to it is over about 200 ms. Not measured on real links. |
| Left | There are no copies past that ration, or if the next operator is dead or cut off too. A leader 170 ms or more from all its peers has too little margin even with them. In those cases it is replaced by one that is faster: `TestACutLinkDeposesNoLeaderThatAloneIsVeryFar` is expected to fail. |

A trace at 190 ms shows that the lag stays near 420 ms, within the allowance. But the operator that is cut off cannot commit in time, so finality waits a round trip for the leader's own commit. Lag and wait together then pass the 750 ms that guard against a leader that starves a voter. A near liar can show its voters the same, so a higher limit would be its gain too. No change was tried.

# One liar stretched an honest operator's start

| | |
|---|---|
| Found by | A model tester, before any release had the bug. |
| How it showed | Among nine, two liars withheld their votes while an honest operator restarted. Receipts stopped for 12 to 14 s. Halts of 79 and 110 s were seen once each, with no logs. Patience doubles every f+1 leaders, which may explain them. |
| Cause | A start [votes only after the last view that it can have entered](bug-an-honest-operator-signs-twice.md), and took that from the highest of its first answers. A liar claimed a whole round of views. If the peers rationed the renewal, they crossed that round one leader at a time. |
| Fix | The start goes on asking. Any answers that complete a quorum are safe, so it takes the lowest. The model already lets any one peer go unheard. Peers also grant one renewal freely once f+1 leaders in a row have failed with nothing final, since one of those was honest. |
| Not built | Granting renewals freely while nothing is certified. A lying leader could then renew its view before its lag ever counted. |
| Test | `TestALiarStretchesNoStart`, `TestARenewalIsNotRationedOnceAnHonestLeaderHasFailed`. On real processes, 17 restarts among five then took at most 3.8 s. Among nine, four took under 3 s, and three took 5.3 to 5.9 s. |
| Left | Peers count on the votes of liars that withhold them, so a rationed start still costs one leader: `TestAThirdStartBesideLiarsDeposesNobody`. It costs f+1 leaders, which passed 5 s among nine, if an honest peer is silent too, or if the start has [timed out for older peers](bug-mixed-restarts-depose-leaders.md), which it does only before edition 7. |

The one wait of over 5 s that was traced has another cause. Patience had doubled to 4 s during the 25 s without a quorum, and a liar led as the honest operators returned. That rule is unchanged since 5e0f9c8c, and allows 16 s after a longer halt. `TestALiarThatLeadsAfterAHaltIsDeposedWithinFiveSeconds` is expected to fail.

Beside three operators of 5e0f9c8c and a liar, another model tester then saw 8.4 s in 2 of 43 restarts. Leaders were deposed one by one, perhaps because of the timeout for older peers. With no upgraded operator, the worst of 15 was 3.4 s.

# One liar stretched an honest operator's start

| | |
|---|---|
| Found by | A model tester, before any release had the bug. |
| How it showed | Among nine, two liars withheld their votes while an honest operator restarted. Receipts stopped for 12 to 14 s. Halts of 79 and 110 s were seen once each, with no logs. Patience doubles every f+1 leaders, which may explain them. |
| Cause | A start [votes only after the last view that it can have entered](bug-an-honest-operator-signs-twice.md), and took that from the highest of its first answers. A liar claimed a whole round of views. If the peers rationed the renewal, they crossed that round one leader at a time. |
| Fix | The start goes on asking. Any answers that complete a quorum are safe, so it takes the lowest. The model already lets any one peer go unheard. Peers also grant one renewal freely once f+1 leaders in a row have failed with nothing final, since one of those was honest. |
| Not built | Granting renewals freely while nothing is certified. A lying leader could then renew its view before its lag ever counted. |
| Test | `TestARenewalIsNotRationedOnceAnHonestLeaderHasFailed`, and those below |

That left waits of up to 5.9 s among nine. Beside three operators of 5e0f9c8c and a liar, another model tester saw 8.4 s in 2 of 43 restarts. There were four more causes.

| Cause | Fix | Test |
|---|---|---|
| Patience doubled while the operator was away. | [Its return ends that patience](bug-patience-outlasts-a-halt.md). | See that entry. |
| Peers counted on the votes of any operator whose lane they heard. So they rationed a third start in a minute, and then blamed the leader. | They keep the request. If their own votes bring nothing final for half an allowance, they grant it outside the asker's ration. | `TestStartsBesideLiarsAreQuickAndDeposeNobody` |
| [For older peers](bug-mixed-restarts-depose-leaders.md), a start timed out a whole round ahead. If they heard a liar that it did not, they refused the renewal, and crossed the round leader by leader. | It times out of the present view only, in which it could not vote anyway. | `TestALiarThatTakesTheRenewalFirstCostsAStartOneLeader` |
| An operator that asked for a renewal passed for one that was still working on its vote. Liars that withheld only commits thus got the limit of 4 s. | Whoever asks counts as wanting to leave the view. | The same |

**Cost.** Liars that can stop finality for 250 ms can have a renewal each time. That takes a lying leader, or an honest operator that is away. They get no second one until all that the first held up is final.

**Left.** A liar can take that one renewal first, and the start then costs one leader. So does any absence of over half a second beside f liars that withhold their votes, as in 5e0f9c8c: more than f are then faulty, and nothing shows that the leader is not one of them.

**Not built.** A free renewal for each asker. Every operator keeps its own count and liars need only one to grant, so they would get f times n-f of them in a row.

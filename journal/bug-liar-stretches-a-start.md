# One liar stretched an honest operator's start

| | |
|---|---|
| Found by | A model tester, before any release had the bug. |
| How it showed | Among nine, two liars withheld their votes while an honest operator restarted. Receipts stopped for 12 to 14 s. |
| Cause | A start [votes only after the last view that it can have entered](bug-an-honest-operator-signs-twice.md), and took that from the highest of its first answers. A liar claimed a whole round of views. If the peers rationed the renewal, they crossed that round one leader at a time. |
| Fix | The start goes on asking. Any answers that complete a quorum are safe, so it takes the lowest. The model already lets any one peer go unheard. |
| Not built | Granting renewals freely while nothing is certified. A lying leader could then renew its view before its lag ever counted. |
| Test | `TestALiarStretchesNoStart` |
| Left | Peers count on the votes of liars that withhold them, so a rationed start still costs one leader: `TestAThirdStartBesideLiarsDeposesNobody`. By reading, the long wait remains if an honest peer is silent too, or if the start has [timed out for older peers](bug-mixed-restarts-depose-leaders.md), which it does only before edition 7. |

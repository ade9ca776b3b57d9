# A follower behind another lacked reports for a minute

| | |
|---|---|
| Found by | A model tester, with no fault. |
| How it showed | `audit --via` the second follower failed for up to 55 s, and the support page said `not_held`. |
| Cause | A follower's reports trail its feed by up to 6 s. The one below asked for them too early, and then left them for a minute, as it does with reports that nobody keeps. |
| Fix | The hole that reaches the newest block waits only for the next round. It is logged once nothing has come for a minute. |
| Test | `TestTheNewestReportsAreAskedForAgainInTheNextRound` |
| Cost | None: each round asked for the newest blocks anyway. |

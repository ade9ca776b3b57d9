# A follower in a ring refused what it got ordered

| | |
|---|---|
| Found by | A model tester of the answers that clients get. |
| How it showed | With `a --via b` and `b --via OPERATOR,a`, 13 of 30 POSTs to `a` got `busy`, and all were ordered. |
| Cause | The fix for bouncing refused a third copy. That refusal went back round the ring, and ended the first call too. |
| Fix | A third copy is not sent on, and shares the fate of the others: their receipt, or a refusal that they have had. |
| Test | `TestATransactionThatKeepsComingBackIsNeitherSentOnNorRefused` and `TestAThirdCopyGetsTheRefusalOfTheOthers`. In the tester's script none of 422 calls was refused. |
| Cost | If the first two are refused only after the third came, its sender hears nothing until it sends again or times out. |

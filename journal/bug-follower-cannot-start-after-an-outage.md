# A follower with the only copy of old history could not start

| | |
|---|---|
| Found by | A model tester of stored history. |
| How it showed | A follower was stopped until the operators had pruned its next position. Every start then exited, and no node served the receipts on its disk. |
| Cause | `follow` ended the process on `pruned`. |
| Fix | It stores the latest certificate, and follows from there. What lies between is an ordinary hole: refill fetches what is kept, counts the rest as lost, and asks again each minute. The index of accounts begins anew. An empty archive still fails, and names `--from`. |
| Test | `TestAfterAnOutageThatOutlastsUpstreamItServesWhatItHasAndGoesOn` fails without the fix. |
| Cost | A lone upstream that lies about pruning now causes a logged gap, where it caused an exit. |
| Tried and failed | Nothing. |

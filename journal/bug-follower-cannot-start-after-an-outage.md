# A follower with the only copy of old history could not start

| | |
|---|---|
| Found by | A model tester of stored history. |
| How it showed | A follower was stopped until the operators had pruned its next position. Every start then exited, and no node served the receipts on its disk. |
| Cause | `follow` ended the process on `pruned`. |
| Fix | It stores the latest certificate, and follows from there. What lies between is an ordinary hole: refill fetches what is kept, counts the rest as lost, and asks again each minute. The index of accounts begins anew. An empty archive still fails, and names `--from`. |
| Test | `TestAfterAnOutageThatOutlastsUpstreamItServesWhatItHasAndGoesOn` fails without the fix. |
| Cost | A lone upstream that lies about pruning now causes a logged gap, where it caused an exit. |
| Tried and failed | Going on only after `pruned`. A model tester found that an upstream node whose bucket has the gap says `not_held` for good. The follower now also goes on after a minute in which ready nodes are past the position and none gives it. `TestItGoesOnPastAPositionThatUpstreamLacksWithoutHavingPrunedIt` fails without that. |
| The rest | Past such a gap it was never `ready`, and fetched nothing between the gap and where it went on. Halving a hole also missed whatever lay between two gaps, here and when a bucket is mended. Now `/v1/status` lists what a node keeps, and holes are cut at every edge that any node names. Each piece is still asked for, so a false list costs only time. A piece that nobody gives counts as lost, answers `not_held`, and is asked for each minute. It leaves the follower `ready`, unless it once held that piece. The same test shows this, with `TestWhatPeersKeepBetweenTheirOwnGapsIsPutBack`. |
| Left | A node of 5e0f9c8c gives no list, so what only it keeps between two gaps can be missed until it is upgraded. |

# A follower exited when its upstream began at the same position

| | |
|---|---|
| Found by | A model tester of the answers that clients get. |
| How it showed | On a quiet feed, `b --from SIZE --via a` exited with `pruned` when `a` had `--from SIZE` too. |
| Cause | The fix that stored `--from` reads the last position to get a certificate, and `pruned` was fatal there too. |
| Fix | It waits for the feed to grow, and tries again. Only a position that it must keep is fatal. |
| Test | `TestAChainCanBeginAtThePresent` |
| Cost | None is expected; not measured. |
| Left | It is `behind` until the feed has a position that its upstream keeps, since no call gives a certificate alone. The same test marks that as a known bug. |

# A follower exited when its upstream began at the same position

| | |
|---|---|
| Found by | A model tester of the answers that clients get. |
| How it showed | On a quiet feed, `b --from SIZE --via a` exited with `pruned` when `a` had `--from SIZE` too. |
| Cause | The fix that stored `--from` reads the last position to get a certificate, and `pruned` was fatal there too. |
| Fix | Every node serves its newest certificate alone, and a follower keeps that until its first position exists. |
| Test | `TestAChainCanBeginAtThePresent` |
| Cost | Until then it asks up to ten times a second while the feed grows. Not measured. |
| Tried and failed | Waiting for the feed to grow: the follower was `behind` until its upstream had a position. |

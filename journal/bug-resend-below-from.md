# A resend of what lies before a follower's start timed out

| | |
|---|---|
| Found by | A model tester of the answers that clients get. |
| How it showed | Through a `--from` follower, a resend of a transaction ordered just before the start waited 18 s and timed out. |
| Cause | The follower dropped the receipt that its upstream gave, expecting it in a feed that begins later. |
| Fix | It passes on the receipt of any position that its archive has gone past and lacks. |
| Test | `TestAResendOfWhatLiesBeforeTheStartGetsItsReceipt` |
| Cost | None is expected; not measured. |
| Tried and failed | Answering `pruned`. That ended a POST, but the clients take it for "cannot tell", and waited until the expiry. |

# A resend of what lies before a follower's start timed out

| | |
|---|---|
| Found by | A model tester of the answers that clients get. |
| How it showed | Through a `--from` follower, a resend of a transaction ordered just before the start waited 18 s and timed out. |
| Cause | The follower dropped the receipt that its upstream gave, expecting it in a feed that begins later. |
| Fix | In part: it answers `pruned` at once, which ends a POST. |
| Test | `TestAResendOfWhatLiesBeforeTheStartIsPruned`, which marks the rest as a known bug. |
| Cost | None is expected; not measured. |
| Left | The receipt is not passed on. The Go client takes `pruned` for "cannot tell", so it still waits until the expiry, and the tester's script still fails. |

# Slow readers at one address failed a door's health check

| | |
|---|---|
| Found by | A model tester of doors. |
| How it showed | 2,000 unread `GET /v1/feed` calls from one address got up to 53 of 80 health checks and lookups from another refused with `limit`. |
| Cause | A separate door gave its 512 places for calls to whoever came first. |
| Fix | It shares them out as the core does: a newcomer ousts a slow reader, or a caller whose address has more than its share. |
| Test | `TestCallsPassAndStuckOnesHoldUpNothing` |
| Cost | None measured. |
| Tried and failed | Nothing. |

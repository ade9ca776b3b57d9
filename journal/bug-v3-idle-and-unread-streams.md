# Idle and unread streams locked out or swelled an operator

| | |
|---|---|
| Found by | Outside tests, by a model. |
| How it showed | Idle connections kept out newcomers and health checks. 600 streams that never read took an operator past 2 GiB. |
| Cause | Connections were first come, first served, and unread answers had no limit in all. The rebuilt sockets evict from the address that has most, and hold 256 MiB of such answers at most. But that much made the heap look busy, so the operator took 3 GiB early for a burst. |
| Fix | What clients leave unread no longer counts towards a busy heap. The same run peaks at 628 MiB. |
| Test | `TestSilentConnectionsLockNobodyOut`, `TestTheHeaviestBacklogGoesFirst`, `TestWhatClientsLeaveUnreadDoesNotMakeTheHeapBusy` |
| Cost | None measured. |
| Tried and failed | Halving the limit on unread answers was ruled out, since it would close honest slow readers sooner. |

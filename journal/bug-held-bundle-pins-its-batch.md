# A waiting bundle kept its whole batch alive

| | |
|---|---|
| Found by | Two model testers, of the core and of strain. |
| How it showed | Small bundles with a missing predecessor, sent between refused ones, took an operator with 1 GiB past 2 GiB. At 0.2 MB/s they cut honest traders to a fifth. |
| Cause | Bodies lay in one buffer for each batch, and records in one slab. The gate counted only the bundle's own length, against a fixed 64 MiB. Each copy also kept its own body and a place among the awaited, even once it was evicted. A follower's queue upstream had no shares. |
| Fix | Each body and each record has memory of its own. Copying only what the gate holds would have left ordered queues, lingering runs and pending IDs to pin batches. The gate's limit follows from `memory` and counts calls. A held bundle is awaited only from its turn on. One that comes over HTTP is charged to its own address. A follower shares its queue by connection and address. |
| Test | `TestAHeldBundleKeepsNothingElseOfItsBatchAlive`, `TestTheGateCountsShortCallsAsUsualOnes`, `TestNoSenderTakesAllOfTheWayUpstream` |
| Cost | Two allocations for each unit and two for each frame, in place of four for each batch. |

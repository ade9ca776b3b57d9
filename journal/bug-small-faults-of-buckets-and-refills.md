# Three faults of buckets, refills and alerts

A model tester of operators' tools found all three on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With 256 MiB, one read of 100 MB of pruned history made the network turn away 18 to 31% of an ordinary load afterwards. | The bucket's cache kept 64 MiB for good, and an upload took 32 MiB. Admission falls as the live heap grows. | The cache goes by `memory`, and is emptied after 5 to 10 s without a read. An upload holds one part of 8 MiB for each 256 MiB, up to four. | `TestWhatWasReadFitsASmallMemoryAndGoesWhenNobodyReads` |
| A refill with `retain` left hundreds of small volumes, each synced by itself. | Once the window was full nothing was missing, so each page that was still on its way sealed the draft. | Only the page that fills the last hole seals it. Later ones wait for the next round of maintenance, within a second. | `TestPagesThatComeAfterRetentionHasEnoughShareVolumes` |
| `TidewaterPeerLinkChurn` paged a leaver, and blamed a second process. | In TLS 1.3 a caller's handshake ends before its key is judged, so each refused call counted as a connection. | A connection counts at the peer's first frame. | The test of impostors in `handshake_test.go` |

Below 1 GiB an upload has fewer parts in flight, and so is slower on a long link. That was not timed.

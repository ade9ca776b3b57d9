# One liar kept a new disk from being `ready` for a minute

| | |
|---|---|
| Found by | A model tester of liars, with two leads on what a copy may carry. |
| How it showed | A liar answered a request for reports with heartbeats and no data. The disk was ready after 61 s, where it took 2 s. |
| Cause | Blocks are asked of one peer at a time, and a heartbeat renewed the patience. Also, a parent named in mid-copy was stored unchecked, and a copy could carry any number of forks. |
| Fix | A copy that stores too little ends after 5 s, and the others get their turn. The checked parent is stored, and 64 forks for each lane. |
| Test | `TestAPeerThatOnlySaysItIsAtWorkHoldsNoBlocksForLong`, `TestASlowPeerIsWaitedForIfItAloneHasTheBlocks`, `TestACopyBringsNoFalseParentAndNoHeapOfForks` |
| Cost | Where honest peers are slow, f+1 requests of 5 s are wasted first; not measured. A liar still costs 5 s for each request that it gets. |
| Tried and failed | Asking a second peer meanwhile was rejected: bundles must not overlap, and each open copy can take 192 MiB. |

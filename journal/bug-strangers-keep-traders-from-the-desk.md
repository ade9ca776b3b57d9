# Strangers' frames kept a trader's from the desk

**Found by** the outside check `unread-memory`, which failed now and then on busy cores.

**How it showed.** While 600 streams sent Watches, an honest client of that operator alone had calls refused as `behind`. Memory stayed within the check's bound.

**Cause.** A door checks the frames of proven and unproven streams apart, and one goroutine hands the batches to the desk. It always took an unproven batch if one was ready. In a trace the trader's batch had waited 1,062 ms, while the oldest of the strangers' had waited 166. At 900 ms [the door's lease](door-lease.md) lapses, and it refuses everyone.

**Fix.** The older of the two batches goes first.

The check ran on four cores, beside processes that only spin. Each figure is one run's lost calls, of 1,250.

| Spinning processes | No strangers | Before | With the fix |
|---|---|---|---|
| 4 | 0 | 75 | 0 |
| 5 | | 125 | 0 |
| 6 | 0 | 255 | 0; 0 |
| 8 | 0 | | 0; 67 |
| 12 | 0 | | 35, and 41 before the strangers came |

**Test.** `TestTrapCheckedBatchesGoToTheDeskOldestFirst`.

**Cost.** None measured.

## What is left

A door takes a frame from every stream, however long the desk needs for them all. On starved processors the oldest can still wait past the lease. `TestAFloodOfWatchesAtAStarvedDoorGetsNoTraderRefused` is expected to fail.

Two cures were ruled out by reading, and not built. Leaving Watches out of the lease fails once the flood adds one call, which waits behind them. Ending the streams that send Watches to a late door would also end honest clients that reconnect together.

# A standing lag of 2.15 s cut admission to 1,000 calls a second

**Found** by a model tester, on links with round trips of 1.1 s. It was a regression from 0.7.0.

**Cause.** [The bound](a-bound-through-stalls.md) went by the feed's lag alone. It could not tell a backlog from a long way round.

**Fix** (3b5ab0de). [The window](one-window.md) is always at least 0.78 s longer than the wait with no queue, and that wait may be as long as the one that shuts the doors.

**Test.** `TestALagThatStandsJustShortOfShuttingTheDoorsLimitsNoLoadThatFits` now plays five operators with a lag of 2.3 s, both from the start and after it has grown to that.

**Left.** A lag that grows that far while the network runs is first taken for a queue. Part of the load is held back for up to 8 s, until cutting it has proved useless.

# The usual load stayed shed after a surge

**Found by** a sweep of fresh simulator seeds, as seed 77103592.

**How it showed.** Most of nine operators lost power in a surge. Over 3 s after the trouble, 6% of the usual load was still not ordered in time.

**Cause.** The surge had steered the capacity down to 1,160 a second. What had waited at the gate was then ordered at 1,500 or more, and kept a queue standing. With a queue, steering could stop falling but could not rise, so the doors went on refusing a load that the feed was outrunning.

**Fix.** Once doors have been late, the governor never aims below the rate at which the lane's entries become final. Raising its estimate of the capacity to that rate was tried first. One second of catching up then left the estimate over a third too high.

**Cost.** None was seen.

**Test.** `TestTheCapacityIsNeverLessThanWhatBecomesFinal`, which went with the governor when [the window](one-window.md) replaced it.

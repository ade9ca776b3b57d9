# After a slow spell at an almost idle load, calls were still refused

**Found** by `tidelab sim --seed 330000284`. It came with [the window](one-window.md), and was never released.

**How it showed.** Three operators refused a call as `busy` 3.9 s after the storm, on an idle network.

**Cause.** Disks were slow while 273 calls waited. Their wait narrowed the window, and the pace then followed the final rate down to its least. Nothing had been sent, so that rate said nothing. The next burst of long calls met a budget of 1,300 a second.

**Fix** (c540c591). A backlog that the least rate would leave does not lower the pace. That alone makes the seed pass on 2dc86d12.

**It costs** a pace that can stay too high while a slow machine has little to do. The window's width still bounds the next wave.

**Tests.** `TestASlowSpellWithAlmostNothingToDoLeavesThePaceAsItWas` and `TestNoLimitOutlastsASlowSpellAtAnIdleLoad`.

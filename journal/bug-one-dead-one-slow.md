# One dead operator and one slow one stalled a burst

**Found by** a model tester, on five real operators. A run on 21 machines had shown the same.

**How it showed.** As a burst began, one operator died and another lost eight ninths of its core. Blocks took 14 to 21 s, and over 26,000 bundles broke promise 4.

**Cause.** The other three had no queue, and took each stall of the feed for a pause. They admitted the whole burst until the feed was 2.5 s late. Their level then opened, so the slow one checked frames that nobody would list.

**Fix.** [One limit on a lane's backlog](one-limit-on-the-backlog.md), which also has what failed. The collapse is gone, but this case still broke the promise in two runs of four. [A second change](no-operator-to-spare.md) followed.

**Cost.** Under a heavy load, an operator that the quorum needs now causes a cutback and refusals if it stalls for about half a second. It took 2 s before. The cost to the peak rate was not measured.

**Tests.** `TestASurgeIsFinalInTimeWithOneDeadAndOneSlow` in `lab/sim` saw a lag of 6.9 s without the fix. `TestNoPollOpensADoorWhoseWindowIsFull`, `TestAFullWindowRelaysOnlyWhatTheOrderNeeds` and those in `internal/core/backlog` cover the parts.

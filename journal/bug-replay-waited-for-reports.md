# An executor waited for reports to learn what its certificates say

| | |
|---|---|
| Found by | A model that checked the rollup's open bugs. |
| How it showed | A replay met junk in a past epoch whose reports were pruned, and waited for `rationOnlyFrom`. A live executor waited at its first junk while strangers held the places for downloads. |
| Cause | It read the edition from a block. But every certificate from edition 8 on shows that it is one, and the handover has one of each epoch. |
| Fix | It reads that first. |
| Test | `TestFromEditionEightAReplayNeedsNoReports` |
| Cost | None. |

**Left.** Only a block tells edition 7 from 6, so an epoch of those can still need the setting. No network that began on 0.7.0 has one. `TestAReplayGetsPastJunkInAnEpochWhoseReportsArePruned` shows it.

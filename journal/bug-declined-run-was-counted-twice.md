# A declined run counted twice against an honest lane

A model tester found it by reading [the fix of starved cancels](bug-stranger-starved-forwarded-cancels.md), before any release. A build that logged each count had 1,909 for 982 bundles. In one run of that build, on a busy machine, a stranger with no pass so had an honest lane marked. A holder that posted only to that operator, with `forward=false`, then lost a sixth of its calls. Five runs of the plain build under such loads lost nothing.

**Cause.** A declined run is tried at the head of its line, and again among the retries. Each try counted against what an honest lane could list, which halved that limit.

**Fix.** A run that has been excused is flagged, and is not counted again.

**Cost.** A liar now gets the whole 5 s of a free share before it is marked.

**Test.** `TestARunIsChargedOnceToWhatAnHonestLaneCouldList`.

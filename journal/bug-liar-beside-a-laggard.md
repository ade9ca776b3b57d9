# A lying leader beside a laggard hid an honest lane

| | |
|---|---|
| Found by | A model tester on real processes, and a model reviewer in the simulator. |
| How it showed | One liar of five led, and one honest operator's downlink was held to 180 kB/s. At 2,000 tx/s the liar beat 478 to 532 of about 1,500 cancels despite the delay. A joining operator served as well as a slow one. |
| Cause | The laggard's lane kept time with stale acks, and the liar withheld its own. Only 2f tips acknowledged the last honest lane, so no cut owed it. The cancel had no key, and the settled time passed it. |
| Fix | Operators vote only for a cut that takes [what f+1 tips acknowledge](what-a-cut-owes.md). In one rerun of that case the liar beat none of 1,555 cancels, and won none of 414 races against leads over 100 ms. |
| Tests | `TestALiarAndALaggardCannotHideALane`, and `TestLiarsBesideLaggardsHideNoLaneAndBeatNoCancel` among 5, 9 and 21. Six of its seven cases fail without the fix. The one that only trails keeps its acks fresh, and passed before. |
| Cost | [Measured](what-a-cut-owes.md#cost) only in the simulator, under a light load. |
| Left | [More than f laggards](what-a-cut-owes.md#more-than-f-laggards). The fix [needs edition 7](bug-mixed-releases-depose-leaders.md). |

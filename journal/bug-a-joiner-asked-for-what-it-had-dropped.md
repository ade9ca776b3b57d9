# A joiner asked for segments that it had dropped, and for some that it had no use for

At full size, operators that had just landed made 60 to 160 requests a second for segments, and [ordered little](a-little-too-slow.md#what-stands-in-the-way). We reproduced two causes in the simulator, with one lane 1.1 s late, and read a third.

| Cause | Fix | Test |
|---|---|---|
| A joiner drops what is over 0.5 s older than its checkpoint. The checkpoint's cut ends a late lane earlier than that. | It keeps as much more as the slowest lane is late, up to 1.4 s. Its doors keep those frames too. | `TestAJoinerSkipsNothingThatItNeedsOfALateLane` |
| What a block before the checkpoint had needed stood for another second. The joiner asked for that, and for all of the lane after it. | A need ends once a checkpoint has passed it. Every block of use extends that checkpoint's cut. | The same. It fails without either fix. |
| Two more holders are each asked for 16 spare segments. In a burst those are a whole answer, of 2 MB. | The spares list at most 4,096 units, or are one segment. A forked lane keeps all 16. | `TestSpareCopiesOfLongSegmentsAreFew` |

In five seeds it had asked 4 to 12 times for segments that it had read already, and now never does (37afd87e). That was not played at full size. A late lane, which a liar can have, costs a joiner up to 1.4 s more of checks.

**The seconds with idle stages were not reproduced.** These leads remain:

- If nothing becomes final for 400 ms, a joiner that awaits the next checkpoint falls back to the last, and must fetch what it has dropped. `TestALeaderThatJoinsSkipsNothingThatItNeeds` shows it.
- It fetches no runs while it fetches the checkpoint, and 32 MiB of waiting segments are only 3 s of a burst. It lands about that far behind.
- Peers keep a block's segments for 3 to 5 s, so one that is 4 s behind may find them gone.

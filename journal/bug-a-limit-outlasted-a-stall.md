# After a stall that left a longer wait, a load that fitted stayed limited

**Found** by a model tester. It came with [the window](one-window.md), and was never released.

**How it showed.** Five real operators carried 8,000 calls a second. Two were paused for 2.5 s, and the links slowed meanwhile, so that a call took 1.0 s in place of 0.35 s. The feed then stood at 1.0 s with no queue, and the budget at about 3,000. In the model, a wait 0.4 s longer kept the limit for 27 s.

**Cause.** The stall narrowed the window, which took the longer wait for a queue. Both proofs that it is none need a deep cut. A wait only a little over the narrow window's gives a gentle one, and the best rate fades as the cut deepens.

**Fix.** If a stall narrowed the window, and the offer is within a quarter of the pace before it, a wait of up to 1.3 s is the path's. That load is known to fit. It costs a longer queue if the machines have slowed a little in the stall.

| Calls held back from 3 s after the stall, one run each | |
|---|---|
| The governor (ccc4b751) | 0 |
| The window | 21,390 |
| With the fix | 2,451 |

In 14 runs of `StudyThePace` from seed 101, no call waited 5 s with or without it, and the mean rate ordered fell by 1%.

**Test.** `TestNoLimitOutlastsAStallThatLeavesALongerWait`.

**What failed.** With no bound on that wait, the gentle cut moved to waits over 1.3 s, and lasted twice as long as before. Going by the backlog in place of the offer excused a flood of retries.

## What the same tester left open

Each has a test that is expected to fail, but for the last. The governor did better in all of them.

- A stall that leaves a wait of over 1.3 s. The limit lasts about 9 s in the model. Real operators on full cores held some calls back for up to 20 s, and for about 9 s with the governor.
- An overload that is a network's first load. In the model calls wait 7 s at three times the capacity and 11.5 s at five, where the governor gave 5.7 s at five. Real operators met it in time, since their doors were late first.
- The recorded steps were played with a whole quorum. With one low wish, as their dead operators and liars would give, the window loses up to 19% of a step. The governor lost up to 11%.
- After a long limit, the pace trails a final rate that has risen, and a load under that rate is shed.
- A stall of f+1 operators silences their wishes, so the window is 1.5 s and not 2.2 s. Two of five paused for 1.6 s cost 15,909 calls at 20,000 a second, against 522. The model's pauses silence nobody.

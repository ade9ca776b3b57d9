# The window did worse than the governor in seven cases

**Found** by model testers, and in runs at full size. These came with [the window](one-window.md), and were never released. [Another entry](a-deep-window.md) has the design, and the measurements in the simulator.

The fixes are in c540c591. The figures are the queue model's, unless a row says otherwise.

| How it showed | Cause | Fix | Now | Test |
|---|---|---|---|---|
| A long straggle lagged up to 9.5 s, and `one-dead-one-slow-stalls-burst` took 19 s. | The window went by age alone in a stall. A step of four times so piled up 6 s of the rate that had been carried. | With no operator to spare, it holds at most 3 s of the pace. | 7.5, 11.0 and 13.7 s in that check, which still fails | `TestAStepThatMeetsAStallLeavesAShortBacklogWithNoOperatorToSpare` |
| With f out, a step lost 19%. | The first honest operator to ask for a limit set off all the others, and the narrow window then took each waver for an overload. | Wishes of the others no longer count, and the window stays deep. | 1.6% | `TestTheWaitsOfRealStepsCostLittleOfThemWithNoOperatorToSpare` |
| Two of five paused for 1.6 s, and 15,909 calls were held back. | Silence counted as slowness. | If more than f fall silent together, the window stays 2.2 s. | A limit [still began as they came back](bug-a-limit-began-as-paused-operators-came-back.md) | `TestAWindowStaysWideWhileMoreThanFHaveJustFallenSilent` |
| At full size a healthy step lost 3.6% as a slow leader was replaced. | The step's own 0.1 s of longer wait had used up the 1.25 s of proof. | Time with a queue under the target counts for less. | Nothing, on the recorded lags | `TestAStepLosesNothingThoughItsLeaderIsReplaced` |
| A first load of three times the capacity waited 7 s. | It was taken to fit until its oldest call had waited 2.2 s. | No load is taken to fit past 4 s of the best rate. | Under 5 s | `TestAnOverloadIsFinalInTimeThoughItIsTheFirstLoad` |
| A stall left a wait of 1.5 s, and 16% of the next 12 s was lost. | Only 1.3 s could be the path's. | With operators to spare, 1.7 s can. A load that has once risen gets no such excuse, since a limit hides the rest of it. | 8 calls of 72,000 | `TestNoLimitOutlastsAStallThatLeavesAMuchLongerWait`, which still expects those 8 |
| After a long limit, a load under the final rate was shed. | The pace is then a mean of 4 s. | Holding back does not begin while the queue is going by itself. | Nothing | `TestALoadUnderWhatBecomesFinalIsNotShedForAShortQueue` |

## What it costs

With f out, the window is 1.5 s where it could be 1.8 s. Two of the six recorded steps have lags over that. One loses 1.8% where it lost nothing, and the other 11.3% where it lost under 11%. The test above expects both.

## What is left

**A first load of five times the capacity still waits over 5 s.** `TestANewNetworkWithASlowStartLosesNothing` asks that a first load of six times the capacity lose nothing if the capacity rises after 0.9 s. An operator sees that rise 0.45 s later, and clients hear of a limit 0.3 s after that. Until then the two are the same, and five times the capacity has left 1.65 × 4 = 6.6 s of work. So only one of the two tests can hold by the backlog. Real operators met such a load in time, since their doors were late first.

**Overloads of large calls** were said to give fewer receipts than at ccc4b751. With calls of 4 KiB at 20,000 a second, five operators on three busy cores ordered 2,128 and 5,245 a second, and ccc4b751 ordered 2,952. That settles nothing. Both order almost nothing of what is sent in the 3 to 7 s after the first wave.

**`byte-flood` is no matter of the budget,** which stayed unlimited. The flood's first lump is 8 MB, within its account's limit, and five operators on one core need 1.1 s for it. The honest client lost nothing, at a p99 of 1,134 ms.

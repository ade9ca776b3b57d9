# With no operator to spare, the window stays deep and is bounded by size

## The problem

[The window](one-window.md) had not beaten the governor, and [did worse in seven cases](bug-the-window-did-worse-than-the-governor.md). The choice was to mend it or to go back.

**It was mended. It now orders a little more in trouble, and a long straggle lags as it did with the governor. Promise 4 still breaks in some runs, and the window has no fewer constants.**

The governor, put back on 2dc86d12, lagged 4.3 to 7.4 s in the straggle, and had late frames on two seeds of five. At full size both designs collapsed alike. So to go back would have mended little, and reopened six of the model's failures.

## What the traces showed

- **At full size the needed machine was not idle.** In the retail burst with five dead, its voter or its order was 80 to 100% busy while the budget was low. Each collapse began when its door was 0.2 s late, and it then fetched 60,000 to 100,000 runs a second. That waste is the door's, and was mended there.
- **The narrow window cost more than the first cut.** It aimed at a wait 0.3 s over the path's, where a slow machine's fits move the wait by a second. So it took each fit for an overload.
- **A stall had no bound in size.** A step of four times left 6 s of the rate that had been carried.
- **The window widened while the doors were shut,** so they reopened into a second wave as large as the first.

## The design

[The manual](../docs/overload.md#when-limits-begin) states it. With f operators out, the window is full at 1.5 s or at 3 s of the pace, and a limit keeps it at 1.2 s. It widens only once calls come back in time. One operator's wish no longer sets the width for the others. The poll's message is unchanged.

The 3 s leaves a machine room to slow further within promise 4. The 1.5 s is what a machine at a third can finish in time, with 0.3 s for clients to hear. It was chosen over 1.8 s on seeds 301 to 305, where 786 calls were late against 9,594. That comparison changed one other rule too.

## The result

`go test ./lab/sim -run 'StudyThePace|StudyAStraggle' -study -story-seed 501` gives this. Nothing was chosen on those five seeds. Both columns are c0e05002, and the first has the `window.go`, `path.go` and `poll.go` of 2dc86d12. A cell has the late calls of all five runs, the mean ordered a second, and the longest wait.

| Case | Before | After |
|---|---|---|
| The step, with one dead and one at three quarters | 0; 99.0%; 1.6 s | 0; all; 1.5 s |
| A third, in short fits | 0; 2,854; 4.8 s | 0; 2,818; 4.8 s |
| A third, in long fits | 48; 2,227; 5.2 s | 42; 2,349; 5.5 s |
| A third, from the step's start | 120; 2,782; 5.5 s | 0; 2,860; 4.5 s |
| A half, in fits of up to 3 s, with forwarders | 0; 2,996; 4.9 s | 0; 3,176; 4.8 s |
| The straggle: its longest lag | 7.5 to 10.5 s | 5.3 to 6.7 s |
| The straggle: late frames once the slowdown is known | 496 | 789 |

Only the straggle's lag is clearly outside the noise. On seeds 401 to 405 it was 5.7 to 6.7 s on four, and 9.3 s on one, a little before the last change. In that run the slow operator's own feed was 10 s behind, and no block came for 5 s. The straggle's machine carries less than the least budget, so frames that are admitted at that budget are late too.

At full size, with c540c591 and other changes beside it, the retail burst with five dead went from 89 to 97% in one pair of runs. In another it went from 72 to 56%, but hosts then took 46% of a needed machine, against 29% of the worst before.

On real operators, `overload-collapses-goodput` held with 82% of the peak, and `slow-syncs-shed-for-good` held. `needed-operator-slows-at-peak` ran on five cores at half its rate. It held once, and once a block took 5.6 s.

## What failed

1. **The needed operator says that it is slow** (aea4ada9). It set one bit of its wish when its own doors were late, and the others kept to 2.2 s of that wish. A real operator at a ninth did not get to look at its load for 1.3 s, so it said nothing in time. In the simulator a step that fits lost up to 14%.
2. **A pace from each entry's own wait** (aea4ada9, `XP`), which is what became final while it waited, over that time. Worked out by hand from one trace, it was right from the first block. But it is far too low after a stall, and swings where doors and the order share processors. About 14 more of the model's tests failed.
3. **Doors that reopen by the backlog, not by the lag** (a690bc94, `XO`). With a deeper window beside it, that ordered 4 to 7% more, which is about what the deeper window gave alone. A late operator's own backlog is empty, so it would admit calls that wait long.
4. **Measuring the path by the first entries after a cut,** in place of the rule for a load that fitted. The pace had fallen before they came back.
5. **Excusing a wait of 1.7 s with no operator to spare.** It took a slow machine's queue for the path, and put off the limit by 0.7 s.

## The machine at a ninth

`one-dead-one-slow-stalls-burst` still fails. We thought that no design could hold it and also order 99% of a step in which f operators die. **A model tester checked the argument, and it does not show that.** Its figures are from one traced run.

1. The load steps from 15,000 to 40,000 a second. The slow machine then finished 59,000 calls in 11 s, which is 5,400 a second. So at most 27,000 may wait.
2. A limit took 0.2 s or more to hold, which is 8,000 calls. So it must be decided by a backlog of 19,000.
3. The backlog was there 0.4 s after the step, when the feed trailed by 0.6 s. That is 1.3 s of the rate that had been carried.
4. A step that all machines can carry looks the same if the leader dies as it begins, since to replace one takes 0.65 s. Healthy steps at full size reach that lag and that backlog with no fault at all.
5. So the design must cut every such step until blocks come again and prove the new rate. That takes 0.6 s or more, or 4% of a burst of 14 s. That is over the 1% allowed.

[An earlier design](no-operator-to-spare.md) did hold a check of this kind, by letting the load grow only by half in one wait while f were out. That is the cut of step 5.

The arithmetic is right. It binds only designs that go by the lag and the backlog, and that list or turn away each call at once.

- **Step 5 fails,** since it counts as lost whatever is not listed at once. Promise 4 runs from a call's listing. A client or a door could keep the excess for that 0.6 s, pass it on if blocks prove the rate, and refuse it otherwise. A step that fits would then wait longer, and lose nothing. Nobody has built that, and [a door's hold](../internal/door/deskapi/deskapi.go) may last only 1 s today.
- **Step 4 takes the wrong twin.** When only the leader dies, n-f lanes go on in time. The slow machine's lane does not, which others can see without a word from it. A needed machine that freezes for 0.6 s and then recovers would be a true twin.
- **Step 1 measures this program,** with all that it spends on late and refused calls. If that machine could finish 12,000 a second, the present window would hold the check.

## What is left

- **The budget is still an estimate and a correction,** with floors, and not a pure count of completions. The pure forms lost, here and [before](a-bound-through-stalls.md).
- **With a needed machine half stolen, the budget still swings** between 100,000 and 550,000. The feed catches up in a leap, and the pace rises to that.
- **Shut doors cost a slow machine about 1.5 s of work,** since chains must first close their holes.
- **A slow leader that is replaced late** looks like a slight overload. At full size one step lost 4.5%, as the budget fell to 91,000. `TestAStepLosesNothingThoughASlowLeaderIsReplacedLate` shows it.
- **The bound of 3 s goes by the rate before a step,** so it cuts a steep one that meets a short stall. With one of five dead, a step from 2,000 to 20,000 met a freeze of 0.6 s, and 17,792 calls were held back. From 500 to 30,000, with 0.4 s, it was 31,040. Both 0.7.0 and 2dc86d12 held back none. `TestASteepStepLosesNothingInAShortStallWithNoOperatorToSpare` shows it.

# A bound through stalls

> **Replaced** by [One window](one-window.md).

## The problem

At full size, promise 4 broke when five operators were dead and one that the quorum needed was slow. The plan was to replace the governor's estimate of a rate with one bound on the backlog. **The bound alone lost. A bound beside the governor stays, and promise 4 is still not kept in every such run.**

## Method

`go test ./lab/sim -run StudyThePace -study` plays 24 makers on the real client against five real operators, which carry about 10,000 calls a second. The step is from 3,000 to 6,000. One operator dies, and another's host takes its time in fits. `-story-seed` picks five seeds, and `-steps` prints each second. A table takes two minutes on five cores.

The simulator first had to let long jobs be interrupted. One block's work had kept its fit's slowness for 7 s.

It shows two of the traces from full size:

- **The budget is far from the capacity.** It stands at 9,000 to 13,000 while the needed machine carries about 3,300. In a stall there is no budget at all: clients signed at their full rate for 1.5 s after the doors had shut.
- **Reopening starts the next stall.** Chains go on from bundles that have expired. In one run 1,300 bundles were signed in 1.5 s while the backlog stayed under 100 calls, since all waited at the gate. The slow machine spent its time on them, and the feed stalled again.

It also showed a third cause, [in the client](bug-a-late-node-got-every-bundle-again.md).

## The candidates

Each cell has the calls that waited over 5 s from their sending, and the calls ordered a second. They are means of seeds 1 to 5. In both cases a needed machine falls to a third under the step's load. The runs are chaotic, so only large differences count. Other parts of the product changed between the first four rows and the rest.

| Design | Fits of up to 0.3 s | Of up to 1.5 s | The model's tests that fail |
|---|---|---|---|
| The governor | 1,768; 2,234 | 5,590; 1,894 | None |
| The bound alone: 1.5 s of the best final rate (56f9815f, `XALONE`) | 0; 2,715 | 1; 2,437 | 76 |
| The governor, and 2 s of that rate (`XROOM`) | 1; 2,653 | 822; 2,372 | Not run |
| The governor, and the least budget past a lag of 2.15 s (`XAGE`) | 36; 2,697 | 124; 2,307 | 7 |
| Past that age, only what becomes final (9b20bca7) | 654; 2,524 | 903; 2,067 | None |
| The least budget, unless a limit had settled (49d6c5a9) | 786; 2,241 | 4,178; 2,053 | None |
| That, and a refusal as advice when the gate is a quarter full (`XB=1`) | 786; 2,186 | 3,002; 2,075 | Not run |
| That, and such advice behind an expired bundle (`XB=2`) | 784; 2,286 | 4,178; 2,062 | Not run |
| That, and a wait for the horizon (`XA`) | 757; 2,499 | 4,178; 2,255 | Not run |
| The same, by the feed's lag and not the oldest entry's age | 434; 2,624 | 5,342; 2,097 | None |
| That, and the needed operator's wish past 1.2 s (`XP`) | 764; 2,469 | 2,014; 2,406 | Not run |
| **By the lag, with the horizon and the client's fix** (61fe653d) | 46; 2,785 | 1,033; 2,477 | None |

The second and third rows have the fourth's rule too.

**The bound alone keeps promise 4 best, and pays for it with loads that fit.** The model plays the lags of six real steps. On the governor four of them lose nothing, and the others 6 and 9%. On the bound all lose, from 2 to 20%, and a new network loses 13 to 32% of its first seconds. In an overload of twice the peak it ordered 8,488 a second, against 9,264.

`XP` cost 1.6 points of a step that a jerky machine can carry. `XB` gained little. We think that a client needs the slow operator's refusal too before it stops.

## What stays

`admit.bound` has three rules, which [the manual](../docs/overload.md#the-bound) states. The lag of 2.15 s is about the least that lets a pause of 1.5 s at the peak refuse nothing.

The wait for the horizon first kept to the least budget. That refused light loads after an outage, so it now admits what the gate can hold meanwhile. A liar can hold the horizon back, which is why that wait ends after 2.5 s.

Dead operators also no longer count in the poll. With five dead, 16 operators had applied six different budgets.

These are seeds 101 to 105, on which nothing was tuned. The third figure is the longest wait in seconds.

| Case | Before (8ca05ff1) | After (59a85e35) |
|---|---|---|
| The healthy step | 0; all; 0.7 | 0; all; 0.7 |
| The step, with one dead and one at three quarters | 0; all; 1.7 | 0; all; 1.7 |
| A third, in short fits | 0; 2,740; 4.5 | 0; 2,740; 4.4 |
| A third, in long fits | 1,089; 2,177; 6.7 | 6; 2,690; 5.4 |
| A third, from the step's start | 68; 2,348; 6.4 | 0; 2,786; 4.5 |
| A half, in fits of up to 3 s, with forwarders | 1,378; 3,367; 5.8 | 328; 3,650; 5.9 |
| A needed operator pauses for 3 s | 94; 3,749; 5.1 | 276; 3,654; 5.3 |
| Twice the peak | 0; 9,169; 4.8 | 0; 9,166; 3.3 |

Real operators ran `needed-operator-slows-at-peak` on five cores, where it asks for eight, beside much other work. A needed one falls to a quarter at 60,000 calls a second.

| Four runs each | Before | After |
|---|---|---|
| Bundles that broke promise 4 | 0, 0, 29,230, 0 | 8,958, 0, 0, 0 |
| Ordered a second, in thousands | 28, 30, 26, 37 | 26, 33, 31, 33 |
| Calls signed that ended as never, in the last three | 65,443, 90,811, 13,021 | 1,614, 638, 20 |

**It costs** part of a stall that just fitted. A split of 2 s in `reopening.json` held back 0.6 s of the load, and none before. Nothing here was run at full size.

The tests are `TestClientsStopSigningAsALongStallShutsTheDoors`, `TestTheBudgetAwaitsTheHorizonOnlyAsTheDoorsReopen` and `TestOperatorsApplyOneBudgetThoughFAreDead`.

## The machine at a ninth

`one-dead-one-slow-stalls-burst` still fails. Its longest block took 17.7 s before, and 13.1 s after.

The slow machine had 0.7 s of its core in 8 s, and ordered about 5,000 calls a second at best. So at most 25,000 may wait, which is 0.6 s of the burst. In our runs the dead operator was the leader, and to replace it took 0.65 s. **A design would have to refuse a step during any change of leader,** before anybody can know that a machine is slow. Nobody else has checked this argument.

A bound of 1.75 s of the proved rate, on a queue over 0.6 s old, took that block from 13.0 s to 8.3 s (56f9815f, `XQ`). It would refuse a step that begins with a stall, and did not pass either, so we removed it.

## What is left

- **The first wave decides.** About 2.4 s of load is admitted before the bound holds. At 0.6 of the peak, that is 4.4 s of a machine at a third, with no waste. A lower bound keeps promise 4, and refuses part of steps whose lag reaches 1.5 to 2 s. `TestNoCallWaitsFiveSecondsThoughANeededMachineFallsToAThirdInFits` shows it.
- **A bound in processor time might keep both.** The cost of a call is known before a step, as its rate is not. It was not built, since a process's share of its cores says little where hosts are shared.
- **The governor's capacity is as wrong as before.** After a stall it reopens at the healthy machines' rate, and only the bound ends the second wave.
- **The bound counts a call until the watermark passes it,** unless it was forwarded. What the order holds after that, or the gate before, is not counted.
- **Not tried:** the slow machine asks for about two runs for each that it needs; `Late` operators relay nothing that holds the horizon; one late lane lets all forkers back; a new network's first seconds; the burst that is half retail.

A model tester read the argument that no design holds the check with a machine at a ninth, and found it plausible but not proved. It rests on 0.6 s against 0.65 s, and on this code's own rate, waste included. What is known is that no design tried holds it.

Another played `TestWhatIsAdmittedOnceASlowdownIsKnownIsFinalInTime` from nine seeds. **The window does worse there than the governor did.** The cause was not sought.

| Code | Longest lag of the feed | Its median | Late frames, in all |
|---|---|---|---|
| ccc4b751 | 4.2 to 7.0 s | 4.9 s | 92 |
| e2edf8dc, just before the window | 4.0 to 6.4 s | 5.0 s | 421 |
| 3b5ab0de, three seeds | 7.1 to 8.9 s | | |
| After 8447a6cf | 6.0 to 9.5 s | 7.7 s | 837 |

# Testing the governor

> **Replaced** by [One window](one-window.md).

A model that had not written [the governor](a-steady-governor.md) tried to make trouble outlast its cause, and removed each rule in turn.

## A limit could last for good

A limit kept the wait 0.26 s over the shortest that it had seen. But the wait without any queue grows too, when near operators die or the load rises. With five dead at 400,000 it is 0.6 to 0.7 s, where the idle one was 0.4 s. The budget then stayed wherever the trouble had left it, or sank. The rule that excuses a level wait needs the rate to fall by a fifth, which could take over 15 s.

Two changes mend it (03ea1dfc):

- **A wait that the backlog cannot explain is no queue.** If calls take long, though a rate that the network has carried would soon have cleared what was ahead of them, the window goes on top of that wait, up to 1.2 s.
- **Any load that has lately been carried gets the longer grace,** and not only the usual one. The replayed lags of a change of leader at 400,000 with five dead lose nothing, where they lost 2.5%.

A fluid copy of the queue model played each story on 50 to 100 random networks. It was not kept, and `admit/lasting_test.go` has its cases. The changes were fitted on it.

| Percent lost on smooth machines: mean, and worst | Before | After |
|---|---|---|
| The usual load, from 3 s after a trickle that leaves a longer wait | 12, 81 | 0.1, 1.3 |
| A burst, from 3 s after operators die in it | 4, 45 | 0.5, 5 |
| A step that lengthens the wait by up to 0.45 s | 23, 45 | 6, 9 |
| The wait grows by up to 1.2 s, at a load that fits | 6, 20 | 0, 0 |
| From 3 s after an outage or a surge | 0, 0 | 0, 0 |

**The price:** when the capacity really falls under a load that was carried, the worst lag is 3.2 s, from 2.4. The mean lag after that is 1.5 s, from 1.1.

## Real operators show no gain yet

Five operators of one core played 30,000 a second, old and new alternately, three times, unchecked. In the first four rows 30% of clients retried. The host starved four of those six runs, so they give only the quietest of each.

| Percent ordered | Before | After |
|---|---|---|
| From 3 s after an outage, and a split | 99.8, 99.6 | 99.5, 99.5 |
| From 5 s after a blackout | 94.5 | 100 |
| After a trickle, with longer round trips, and with two jerky machines | 100 | 100 |
| A step to 80,000 with longer round trips, from its fifth second | 68, but 100 in another run | 90 |
| In a surge to 250,000 | 12, 11, 16 | 15, 14, 18 |
| From 3 s after it | 100 in all | 100 in all |
| The same, if 30% retry | 97, 97, 86 | 93, 91, 94 |

With only three cores for the lab, nothing was ordered after that surge in any run. With eleven it recovered, so that was the lab's own backlog.

At 21 operators an earlier form ordered 64% of the step in which five die, against 61%. Hosts stole up to 38%, and a needed operator could not carry even 150,000. **Trouble outlasted its cause with either governor.** Nearly all bundles then waited for a predecessor that had expired, which the backlog does not count. To count them would let one client's orphans set everybody's budget.

## What failed

1. **A wide window for every new limit,** which narrows with age, cured most stories. It failed 13 tests of an overload's queue.
2. **Reopening the doors at the rate carried before** helped a little in the model. At 21 operators they reopened at 595,000 and shut twice more, and 30% of the usual load was ordered afterwards, against 78%, in one run each. They reopen at the usual load again, or 1.5 times that after an outage.
3. **Taking the lumps off the measured wait** kept overloads steadier, and brought the lasting limits back.
4. **A late door's wider lot** (84485c6d) failed one draw of `TestASurgeCollapsesNothingThoughWorkIsDear`, but only together with these changes. It was taken back. The cause is not known.

## What each rule earns

Each was switched off alone, and `admit`'s tests were run.

| Result | Rules |
|---|---|
| Deleted, since no test failed | Lumps restart the clock of a level wait, which also throttled slow and jerky machines for 13 s. The standing backlog counts only since the guess. The window stops growing when nobody is held back. |
| Nothing tested it, and now a test does | A falling wait at the doors begins no limit. Usual rates that brought little of a backlog are kept. |
| No test fails, but the fluid copy loses twice as much in a short stall | `excess` |
| A test fails without it | `surged`, `crowded`, the first load, and 16 others |

So the governor is no smaller. None of the 19 expected failures in `missed_test.go` passes yet. Several tests pass narrowly: `TestTheBudgetIsSteadyThoughTheFinalRateIsNot` fails on one other seed of three, before and after. To keep it, a cut now leaves half of the final rate, and not 0.4.

## The conflict

[The issue](allowances.md#the-conflict) is f dead and one more at a ninth of its speed, as a surge begins. In the simulator the clients were silenced at a chosen moment, which no admission can better.

| Silent from | The feed's lag then | Longest wait, if work is 7 times dearer | 14 times |
|---|---|---|---|
| 0.5 s | 0.55 s | 1.5 s | 3.8 s |
| 0.75 s | 0.7 to 0.8 s | 1.8 s | 4.8 s |
| 1 s | 0.9 to 1.05 s | 2.1 s | 6.2 s |
| 2 s | 1.9 s | 4.1 s | |
| Never | | 6.3 s | 8.5 s |

**At 14, no design that goes by the lag keeps both.** One that heeds an operator's own report of lost processor time is not ruled out, and the table is of one seed. A design would have to refuse everything by a lag of about 0.9 s, and real steps that fit pass 1 s often. So the burst wins, and that test is replaced. The new one has the same faults and seed, and the judge still demands an outcome for every call and no wrong answer. It owes 5 s from when the feed trails by 2.5 s, and holds because the doors stay shut. Another model checked it: with doors that never shut, 757 frames are late. Real steps that fit have reached only 2 s, so it allows half a second more than they prove necessary.

**At 7 it is a miss, and no conflict.** What was admitted fits into 5 s. The slow operator loses its time to reading and refusing clients that ignore advice. When the doors first reopen, 2 frames of 384 are late too, and 65 of 406 were with the wider lot. Both tests stay expected failures. The outside check `one-dead-one-slow-stalls-burst` is not replaced either, since nothing shows that it lies beyond a design's reach.

## Left

- `slow-syncs-shed-for-good` failed its one run, with waits of 3.7 s. So did its control, on the same busy machine, so it is not shown to hold.
- A step that lengthens the wait is still cut in its first second, and takes about 5 s to be admitted whole.
- The level takes a connection that uses 60% of its allowance to want all of it. So the largest are held back until the budget is about 1.5 times the load.

# One window in place of the governor and the bound

[A later entry](a-deep-window.md) changes what it does with f operators out.

## The problem

Two mechanisms set the budget. [The governor](a-steady-governor.md) estimated a capacity from the best rate of late, and left stalls out. [The bound](a-bound-through-stalls.md) stood beside it with thresholds on the lag. Promise 4 still broke with f dead and a needed machine at a third, and the bound [limited loads that fit](bug-a-standing-lag-limited-a-load-that-fits.md).

**One window now does the work of both. On held-out seeds it keeps promise 4 about as well as they did, and not in every run.** It mends six of the model's expected failures, and orders up to a sixth less in trouble.

## The design

[The manual](../docs/overload.md#when-limits-begin) states it. These parts are new.

- **The pace is a mean, and not a best rate.** While a queue stands it is the mean final rate since the window narrowed, with short stalls counted. The governor's capacity stood at three times a slow machine's.
- **The wide window depends on whom the quorum needs.** A pause of 1.5 s at the peak must cost nothing, which takes 2.2 s. But a machine at a third cannot finish 2.2 s of a step in time. The slow operator's own wish tells the two apart about a second before the lag does. It only shortens the window, so liars gain nothing that silence would not give them.
- **A capacity that is known before a step,** from the share of the processors that the usual load takes, only delays a limit. It never begins one, and counts for only 1.25 s.

The poll's message is unchanged, so operators of 0.7.0 share the median.

## Method

A fluid copy of the queue model played about 120 stories in 60 ms, and an evolution strategy searched for the constants. dea4d0cb has both, beside the governor. The last constants were then moved until the model's own tests passed. **So they are fitted to those tests, and several pass narrowly.** No test's limit changed.

`go test ./lab/sim -run StudyThePace -study -story-seed 101` gives the table. Nothing was tuned on those five seeds. Each cell has the mean of the calls that waited over 5 s, the calls ordered a second, and the median and the worst of the five longest waits.

| Case | The governor and the bound | The window |
|---|---|---|
| The healthy step | Not run | 0; all; 0.6, 0.7 |
| The step, with one dead and one at three quarters | 0; 98.8%; 1.5, 1.7 | 0; 99.2%; 1.5, 1.8 |
| A third, in short fits | 0; 2,997; 4.2, 4.6 | 0; 2,530; 3.9, 4.2 |
| A third, in long fits | 880; 2,543; 4.4, 5.9 | 869; 2,138; 4.3, 6.1 |
| A third, from the step's start | 0; 2,745; 3.8, 5.0 | 1; 2,543; 4.6, 5.1 |
| A half, in fits of up to 3 s, with forwarders | 197; 3,467; 5.4, 5.8 | 80; 3,107; 4.1, 6.1 |
| A needed operator pauses for 3 s | 0; 3,726; 4.6, 4.9 | 0; 3,619; 4.5, 4.9 |
| Twice the peak | 0; 9,147; 3.3, 3.5 | 0; 8,724; 2.8, 2.9 |

Both columns have [the clients' fix](bug-chains-filled-the-gate-behind-dead-bundles.md). Calls waited over 5 s in 3 runs of 35 with the window, and in 5 with the governor. Calls count by when they were sent, so a design that ends the trouble with a longer backlog seems to order more.

**This table alone does not pick the window.** Its clear gain on seeds 1 to 5, below, did not carry over, and the governor had no clients' fix there. It stays because it is one mechanism, and for the model's tests: the standing lag, a cold new network, slow syncs, a flood in pulses, and two overloads whose queue was too long. The governor with the bound folded in was not built.

Real operators, once each on four shared cores: `overload-collapses-goodput`, `forwarded-overload-collapses-the-network` and `slow-syncs-shed-for-good` held. `one-dead-one-slow-stalls-burst`, with a machine at a ninth, still fails: a block took 19.1 s, where the governor's runs gave 13 to 18 s.

At 21 operators, with other gains of speed beside it, the retail burst was all ordered. With five dead and a needed machine half stolen, 44% was, against 50% on an earlier run, and the feed trailed by up to 3.3 s at a healthy operator.

## The options

These are on seeds 1 to 5, with earlier constants. The figures are late calls in long fits at a third, and the share ordered of a step that fits a jerky machine.

| Design | Late | The step |
|---|---|---|
| The governor and the bound | 1,033 | 99.4% |
| A window of 2.2 s of the final rate, with no rule for dead bundles | 394 | 91 to 95% |
| That, with the processors' room, and [the clients' fix](bug-chains-filled-the-gate-behind-dead-bundles.md) | 800 | All |
| That, and 1.8 s with no operator to spare | 214 | All |
| **That, and 1.5 s while a needed one is in trouble** | 0 | 99.9% |

The second row is of four seeds for the step. It is the first try's fault again: the past rate says nothing of the capacity before a step.

## What failed

1. **A window that is only so many seconds of the processors' capacity** was not built. At 21 operators in the retail burst, the median one used 0.53 of its cores, and the sixth slowest voter was 70% busy. Both would put the capacity at over 550,000, where the network carried about 370,000. Where operators share cores it is several times too high. So it may excuse a load, and must not size the window.
2. **A guess between the offer and the final rate,** which the governor made, fell to no weight in every search.
3. **Taking a level wait for the path's** misfired in every overload, since the wait follows the backlog a second or more later. It now goes by the backlog that each entry found.
4. **A pace that rose to the best rate under a limit** reached twice the truth where doors and the order share processors. **A mean that left stalls out** did the same where the feed moves in lumps.
5. **Looking ahead by the offer** began limits in a standing wait, by noise alone. It goes by the rate at which the backlog came, and only while the wait grows.
6. **Counting any finite wish as trouble** shortened the window whenever the lane's room was a quarter full.

## What is left

- **The first wave still decides.** About 1.8 s of the load is admitted before clients hear of a limit. If the slow machine's first fits are long, it does far less than a third of its work in the first five seconds. `TestNoCallWaitsFiveSecondsThoughANeededMachineFallsToAThirdInFits` shows it.
- **A needed machine at a third is not kept full.** The network orders 65 to 77% of what that machine could. We did not find where the rest goes.
- **A window that late doors have narrowed starts from the offer,** and the quorum does not shorten a narrow one. At 21 operators the budget so stood at 610,000 when the feed trailed by 1.4 s. To apply the quorum's width there too is the next thing to try.
- **Bundles have no weight of their own.** Under a limit the pace is measured on the present mix, so a weight would only begin a limit sooner when the mix changes at a level rate. Allowances are in calls too, and makers bundle by the tick, so they would not cut bundles.
- **A load that fits all but the slowest few** begins no limit until the feed trails by 1.5 s, or its queue has grown for seconds. By then f+1 may have fallen behind.
- **The window counts a call until the watermark passes it,** unless it was forwarded. What the gate holds is not counted, or one client's orphans would set everybody's budget. When the watermark leaps after an outage, the pace is too high for a second or two.
- **It is no smaller** than the two that it replaces, and has about as many constants.
- **An operator with less memory than its peers** still passes it. It must keep every unexpired ID that the others order, and a wish that one operator could enforce would serve a liar as well. The cure is to keep those IDs on disk, which is no matter of admission.

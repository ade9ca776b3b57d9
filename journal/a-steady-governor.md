# A steady governor

> **Replaced** by [One window](one-window.md).

## The problem

The first governor of [allowances](allowances.md) took the latest final rate for the capacity. The traces of 21 operators show three ways in which that rate misleads.

| When | The final rate over half a second | What the governor did |
|---|---|---|
| The first second of a step from 150,000 to 400,000, with five dead | 97,000 to 172,000, and then over 370,000 | It cut to about 135,000, at a lag of 0.75 to 0.9 s. |
| A needed operator stalls for a second | Near 0, and then 500,000 to 1,000,000 | It cut to a third at each stall. |
| An overload, since doors and the order share the processors | Low after each rise of the budget, and high after each cut | It swung between 200,000 and 600,000 every 2 to 3 s. |

On five small operators at about four times their peak, it swung between 3,000 and 70,000.

## Method

`admit/rough_test.go` adds two things to the queue model. One is machines that stall, share their processors with their doors, and take longer when loaded. The other plays the lags of real steps as if no load had caused them. That flatters a governor which refuses nothing, since a real cut may be what ended a stall.

The constants came from a random search on a fluid copy of the model, and then on the model's own tests. **So they are fitted to those tests, and several tests pass narrowly.** No limit of an existing test changed.

## The candidates

Both are windows: the budget is a capacity, plus what brings the backlog to an allowed size within 1.2 s.

- **The best rate** (b201a964) lets as much wait as the best rate of the last seconds clears in the usual wait and 0.3 s.
- **The standing queue** (da6e1737) keeps the best rate of a second as the capacity, and lowers it only while a queue stands. It allows a longer backlog for a while, but not one that has stood for 2 s.

| In the model | The first governor | The best rate | The standing queue |
|---|---|---|---|
| A real step with stalls of over 1 s: share admitted | 85% | 96% | 90% |
| With stalls of 0.6 s | 90% | 90% | All |
| With a needed host half stolen | 91% | 98% | All |
| With five liars | 97% | All | 94% |
| 2.5 times the peak on shared processors: mean lag | 1.9 s | 3.0 s | 1.3 to 1.8 s |
| The same: the budget's ninth decile over its first | 9.3 | 2.1 | 2.0 to 3.0 |
| Existing tests that fail | None | 13 | None |

The ranges are of close variants. Only the second candidate was searched over.

Five real operators at 0.4 of a core each, whose peak is about 60,000, gave these thousands a second. The runs were not checked, and other work shared the machine, so only large differences count.

| Offered | The first governor | The best rate | The standing queue |
|---|---|---|---|
| 220,000 | 21, 22, 39, 12, 24 | -, -, 35, 11, 26 | 54, 33, 46, 6, 30 |
| 90,000 | 56, 34 | | 59, 33 |
| 90,000, with advice ignored | 33 | | 31 |
| A step to 60,000, with one dead and one that stalls: its first 4 s | 46, 50, 45, 42 | | 60, 60, 60, 60 |
| Its next 12 s | 50, 51, 39, 48 | | 45, 53, 34, 52 |

Each place in a list is one sitting, and the last column's code changed between them. The machine was badly starved in the first row's fourth, and in the step's third.

At 21 operators on hosts that stole much, the step with five dead was 77% ordered at a32f6c5c, against 39% before this round's work. Other parts had changed too. The 8 s after it were under 70%, against all.

The best rate lost because a feed that catches up shows two or three times the true rate. A window of that size keeps the lag near the point at which the doors shut.

## What failed on the way

1. **Growing the capacity while no queue shows** ran away to three times the truth. The offer that bounded it was the budget's own result. Now only the window grows, and the capacity is always a rate that was seen.
2. **The best rate of 0.4 s** took each catching up for capacity. Entries now show no more than the rate at which they came. That still overshot where doors had done their part ahead, so a shrinking backlog counts for less.
3. **Steering by the backlog's least value alone** adds its 2 s to the loop's delay, and smooth machines then swung slowly. The least value now only limits the allowance for lumps.
4. **A target queue of 0.2 s** passed more tests, and lost a fifth of a load that fitted. A loaded network waits that much longer with no queue.
5. **Keeping the capacity while the doors are shut** suits an outage. But at 21 operators, offered 800,000 and 1,000,000, it reopened at the rate that had shut them. That version ordered 325,000 and 293,000, where the first governor ordered 438,000 and 429,000, in one run each. The capacity now fades while the doors are shut.
6. **Growing only with no queue at all** climbed 15% a second with five dead, whose wait never came back to the usual one. It now grows while the queue is under its target.
7. **A stall at the usual load** cut 150,000 to between 8,000 and 35,000, with either governor. A slow door then refuses what the others admit, and must fetch it. Such a load now gets 0.75 s more (a32f6c5c). The price is that much more backlog if the capacity has really fallen.
8. **Lumps excused too much.** At 21 operators a limit began only at a wait of 2.2 s, and the wait then stood there, since each catching up kept the capacity high. The doors shut four times, and reopened at 900,000. Now a limit cuts a wait that stands over 1.5 s, and after a surge the capacity comes back only to the usual load.
9. **Beginning a limit at 1.5 s too** (4e262df3) made `TestSeeds/6` recover late, and was undone. That only avoids the cause, which is the first point below.

## What is left

[A tester](testing-the-governor.md) has since mended the first point, and settled part of the last.

- **A limit can linger.** If the capacity has faded under the load, and a loaded wait is over the target anyway, it climbs by only a few percent a second.
- **It is not smaller.** It has as many constants as the first, and `admit` has about 1,700 lines. The model's tests demand that a surge of twice the peak be cut within about a second, and that a stall of nearly that long cost nothing. Most of the constants separate those two.
- **The first cut remains.** A step that begins with a stall has the same backlog, wait and final rate, for a second, as a surge of three times the peak. Only a capacity that is known beforehand can tell them apart.
- **The median does not see operators fall behind.** In overloads at 21 operators, the lag stayed under 1 s while one operator after another began to trail. With the sixth, leaders were deposed and the doors shut. The sixth lowest wish would show that sooner, but five liars and one slow operator would then set the budget.
- **An overload does not give 90% of the peak,** or 80% if advice is ignored. The table mostly has 50 to 95%, and a half.
- **The aftermath at 48% began outside admission.** Four operators trailed by 2 to 3 s when five others died, and almost nothing was final for 9 s.
- **Two of the 21 limits in `missed_test.go` are kept again,** and slow syncs hold a light load back on only [7 seeds of 24](changed-tests-14.md). Eight of the rest need allowances for light connections, and three need the lane's room to be kept in a surge's first 0.4 s.
- **[The conflict](allowances.md#the-conflict) stands as it was.** `TestASurgeIsFinalInTimeWithOneDeadAndOneSlow` still fails, and so does seed 772001458 with `--seams`.

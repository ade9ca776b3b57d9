# What overload still breaks

These are the measurements after [the floor for chains](bug-ignored-advice-holes-every-chain.md), and the attempts that failed.

## In the simulator

Each cell is one run with a fresh seed. The runs stop when the load ends, so they measure how far the feed trails, and do not check that every call has its outcome. 21 operators were not run.

| f dead, a surge, and one operator at | Longest lag among 5, in s | Among 9 |
|---|---|---|
| Half its speed | 0.4 | 0.3 |
| A quarter | 2.2 | 1.8 |
| A ninth | 3.6 | 3.7 |

In the next table 32 Streams surge for 10 s, on a network whose peak is about 12,500 calls a second. The share leaves out the first 4 s.

| Offered | Advice | Of the peak, among 5 | Among 9 | Longest lag, in s |
|---|---|---|---|---|
| Twice the peak | Heeded | 98% | 100% | 1.1 |
| Twice | Ignored | 69% | 71% | 2.0 |
| Five times | Heeded | 47% | 74% | 1.7 |
| Five times | Ignored | 12% | 13% | 2.1 |

## On five real operators

| Trouble | Result |
|---|---|
| Nearly three times the peak, advice ignored | 15 to 43% of the peak. **The target of a half is missed.** Three checked runs broke no promise, and every call had its outcome. |
| One dead at 1.3 times the peak, advice ignored | 13 to 24% of the peak. Three checked runs broke no promise. |
| One dead, and one at a ninth, in a burst | **Promise 4 broke in all 11 runs before the floor, and in all 11 with it.** Five or six networks ran side by side, some on a disturbed host. |

## One dead and one at a ninth

About 20,000 in cost is listed before [the window](one-limit-on-the-backlog.md) closes, and the slow operator clears about 4,500 a second. Of that, 6,000 is the usual backlog. About 12,000 more arrive in the 0.3 s that acknowledgements take to show the slowdown. So a limit that reacts has little left to gain, and the slow operator must do less for each call. Nobody else has checked this argument.

| Trial | Runs of six that held | Mean of late bundles |
|---|---|---|
| None | 0 | 4,100 |
| Beside a straggler, the limit is only twice the usual wait, and nothing once that has passed | 1 | 2,100 |
| An operator whose window is full wishes for no more than it admits itself | 0 | 6,800 |
| Both | 1 | 2,800 |

The second came from a trace. While all doors were shut the level opened, and the slow operator checked 8,000 calls that nobody admitted. It gained nothing, and a build with it failed the model's tests of fair shedding. Neither is used. A profile of the slow operator was flat, with a quarter in the checkers and a quarter in the replica.

## Two stories that pass by their seeds

`TestStreamsInASurgeCutBackSoThatNoDoorRefusesThem` passed at four seeds of ten before the floor, and at three with it. Traces showed two causes.

- A queue that stands while the feed's rate wavers by a tenth is excused, as if load did not cause it. The capacity is then steered to over twice what the feed carries. Demanding a fall of 40% passed six seeds of ten. It is not used, since slow disks need that excuse and were not run with it.
- If doors refuse at the onset, the Stream sends its chain again from the hole. That burst overruns the doors, and they refuse again.

`TestTrapASurgeFromClientsWithNoWindowCollapsesNothing` missed its 1,200 a second at one seed of twelve, with 1,151. That was not traced.

## Later measurements

These follow [the limit on growth](no-operator-to-spare.md) and [the deeper cutback](bug-cutback-leaves-a-queue.md). Each cell is one simulated run with a fresh seed.

In the first table f operators die as a surge begins. These runs went on to the end, and every call had its outcome. The simulator's loads are so small that the limit on growth hardly applies.

| One operator falls to | Longest lag among 5, in s | If it falls 2 s later | Among 9 | 2 s later |
|---|---|---|---|---|
| Half its speed | 0.4 | 0.3 | 0.3 | 0.3 |
| A quarter | 1.6 | 1.5 | 2.2 | 2.2 |
| A ninth | 4.1 | **5.6** | **6.0** | **5.3** |

In the second, 16 Streams surge for 10 s, and the runs stop 6 s later. The peak is what was ordered of 5,200 calls a second: 4,315 among five and 3,890 among nine. The share leaves out the first 4 s.

| Offered | Advice | Of the peak, among 5 | Among 9 | Longest lag, in s | Refusals from 3 s after it |
|---|---|---|---|---|---|
| 8,000 | Heeded | 99% | 101% | 1.0 | None |
| 8,000 | Ignored | 56% | **48%** | 2.4 | **Some among 9** |
| 20,000 | Heeded | 80% | 83% | 2.9 | None |
| 20,000 | Ignored | 27% | 9% | **5.4** | **Some among 5** |

Five real operators of one core were offered 200,000 by Streams that ignore advice. With a first form of the limit on growth they ordered 16,000 to 25,000, against 18,000 to 29,000 without it. **That is still open.**
Two cures failed on paper. A level that cannot rise while the gate holds much would let anyone keep it low, by sending chains with no start. And no steering can be sure of a half, since a level fixed by hand reached only 42 to 62%. A hole itself must become cheaper.

The story with no window still misses its rate at one seed of eleven, with 1,145.

## Twice and five times the peak, on real operators

These are checked runs of `collapse-surge.json` with `--cores 1 --tick 8ms --sessions 2 --drain 12s`, changed to the rates and sizes below, and to 10,000 calls a second after the surge. 5e0f9c8c and 376bba9b ran in turn, two networks side by side on 32 idle cores. The peak is about 100,000 among five and 90,000 among nine. Each figure is one run's thousands of calls a second in the surge's last 8 s.

| Operators | Offered | Advice | 5e0f9c8c | 376bba9b |
|---|---|---|---|---|
| 5 | 200 | Heeded | 60, 101, 101 | 94, 103, 75 |
| 5 | 500 | Heeded | 71, 89, 76 | 65, 74, 73 |
| 9 | 200 | Heeded | 60, 92, 94 | 83, 93, 91 |
| 9 | 500 | Heeded | 68, 45, 88 | 59, 76, 55 |
| 5 | 200 | Ignored | 25, 26, 14 | 30, 43, 35 |
| 5 | 500 | Ignored | 29, 26, 19 | 26, 20, 26 |
| 9 | 200 | Ignored | 16, 28, 17 | 24, 19, 25 |
| 9 | 500 | Ignored | 12, 16, 21 | 26, 25, 20 |

No run broke promise 4, and every call had its outcome. **The half is missed in every run that ignores advice.**
From 3 s after the surge, the release refused calls in three runs of 24, and 376bba9b in one.
In eight of its twelve runs that ignore advice, 376bba9b failed the lab's 3 s for proofs of never, for calls that expired as the surge ended. The release's lab does not time those.
In the step from 40,000 to 100,000 before the surge, the median run ordered 79,000 against the release's 90,000. That step alone, played 24 times each among five, gave 87,000 against 90,000.

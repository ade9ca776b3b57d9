# Slow relays lift the valve's floor

| | |
|---|---|
| Found by | A model developer, in [a run on 21 machines](one-search-for-each-unit.md#on-21-machines). |
| How it showed | The floor rose to 1.1 s as five liars began to reverse their lanes. The guess was that long paths are charged at any floor, so that the debt runs away. |
| The bound | That guess is wrong. A step costs only while the root has a blocker, and each change of the floor starts the path again. The root has the lowest key, so no infinite edge leads into it. A finite one needs f+1 lanes that list the blocker more than the floor before the root's key, and so before its own. So the floor rises to at most 1.25 times the longest that a pending transaction took from f+1 reports to 2f+1, as the cut shows them. |
| Cause | The bound is reached with no cycle and no liar. One transaction stays in 2f lanes. A burst that comes later reaches those and one more. Each of the burst is blocked by the first, waits for the deadline, and is charged for being forced out. The debt grows until the floor hides that edge. |
| The harm | There is one floor for all. Under it, one liar of 21 who omits a victim overturns a lead of 50 ms, where 3.1 ms was published. |
| Tests | In `internal/core/order/floor_test.go`. The bound held in 20,000 random worlds. Delays of 10 ms, 100 ms and 1 s each give a floor of that size. `TestAnOpenValveGivesLiarsNoMoreThanIsPublished` shows the fix, with edition 6 as its control. |
| Not shown | The large run's reports were not replayed. By the bound, some transaction there went about 0.9 s from f+1 reports to 2f+1. Why is unknown. |

The lab now fails a run in which liars overturn a lead of 100 ms.

## The cap

Edition 7 stops the debt where the floor would hide a lead of over 100 ms from f dissenters. That is a floor of 6.4 ms among 21, 41 ms among nine and 82 ms among five. Nothing changes below the cap. Five liars reach it in the two worst published cases of `lab/races`, where their tilt stayed at 95 and 89 ms. The rest of that search was not repeated.

We had feared that stronger cycles would then cost work without limit. No bound is proved, but the measured cost is small. These are counts for each transaction, from one run of each benchmark. Of 21 cases tried, 15 did not change.

| Case | Searches, before and after | Tiles, before and after |
|---|---|---|
| `Scenario/liars1-ring1-spread450` (the floor was 20 ms) | 1.1, 2.1 | 57, 280 |
| The same with a spread of 1 s | 1.1, 1.9 | 56, 138 |
| `Queued/most300-dead8` | 3.0, 4.3 | 50, 173 |
| `Queued/most2000-dead8` | 2.7, 4.9 | 55, 226 |
| `QueuedCrowd/most3000-lost0.01` | 1.2, 1.2 | 27, 16 |
| `QueuedCrowd/most3000-lost0.5` | 2.0, 2.2 | 115, 118 |

Time grew by up to 2.8 times, on a busy machine. With the spread of 1 s, one liar had won 21% of races with a lead of 10 ms, and now won none.

| Other option | Why not (argued, and not built) |
|---|---|
| Charge nothing for a root that only waits for something not ready | It cures the case above, but not one whose paths have two steps. |
| Apply the floor only to a root whose walk has cost some steps | Bystanders would keep their edges, but a liar could put its victim on a weak cycle and still get the whole floor. |

## What is left

Under the cap, an open valve still reorders bystanders.

Relays that miss the deadline need no valve. A thief that stays in 2f+1 lanes, behind a blocker with no key, is forced out ahead of all its weaker blockers. So one liar overturns whatever promise 7 does not protect. `TestRelaysThatMissTheDeadlineGiveOneLiarNothing` is expected to fail, at 140 ms.

**Tried and failed.** An overdue transaction followed its strongest ready blocker, and one that is not ready only if it had no other. That was built in the order and its reference. The test's first case passed, and so did the tests of the promises and `lab/races`. But the thief only had to put its decoy 150 ms before itself, and the keyless blocker 200 ms before that. Its own edge was then the weakest on the path, and it overturned the same 140 ms. The change was dropped, and the test has that case too.

The cause is that breaking one edge forces a transaction past all its blockers. A cure would break only that edge and walk on. That is another ordering rule, whose work a thief could multiply with decoys, and it was not built.

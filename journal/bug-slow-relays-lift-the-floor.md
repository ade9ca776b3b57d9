# Slow relays lift the valve's floor

**Traced, and still open.**

| | |
|---|---|
| Found by | A model developer, in [a run on 21 machines](one-search-for-each-unit.md#on-21-machines). |
| How it showed | The floor rose to 1.1 s as five liars began to reverse their lanes. The guess was that long paths are charged at any floor, so that the debt runs away. |
| The bound | That guess is wrong. A step costs only while the root has a blocker, and each change of the floor starts the path again. The root has the lowest key, so no infinite edge leads into it. A finite one needs f+1 lanes that list the blocker more than the floor before the root's key, and so before its own. So the floor rises to at most 1.25 times the longest that a pending transaction took from f+1 reports to 2f+1, as the cut shows them. |
| Cause | The bound is reached with no cycle and no liar. One transaction stays in 2f lanes. A burst that comes later reaches those and one more. Each of the burst is blocked by the first, waits for the deadline, and is charged for being forced out. The debt grows until the floor hides that edge. |
| The harm | There is one floor for all. Under it, one liar of 21 who omits a victim overturns a lead of 50 ms, where 3.1 ms was published. |
| Tests | In `internal/core/order/floor_test.go`. The bound held in 20,000 random worlds. Delays of 10 ms, 100 ms and 1 s each give a floor of that size. `TestAnOpenValveLetsOneLiarReorderNoBystanders` is expected to fail. |
| Not shown | The large run's reports were not replayed. By the bound, some transaction there went about 0.9 s from f+1 reports to 2f+1. Why is unknown. |

The lab now fails a run in which liars overturn a lead of 100 ms.

Each cure changes an agreed rule. None was built.

- **Cap the floor.** Cycles that are stronger than the cap then cost work without limit, which the valve exists to prevent.
- **Charge nothing for a root that only waits for something not ready.** That cures the case above, but not one whose paths have two steps.
- **Apply the floor only to a root whose walk has already cost some steps.** A bystander on no cycle then keeps all its edges. The cost is one more search for each root, and the search for tilt must be repeated. This is the next to try.

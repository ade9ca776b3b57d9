# With slow disks, a light load stayed refused

**Found by** a model tester, on five real operators.

**How it showed.** Every sync took 150 ms, and other work shared the cores. After 30 s the network still ordered only 1,029 of 4,000 calls a second.

**Cause.** A trace showed that the governor had long excused the delay, and believed in a capacity of 9,800. But the doors had once been late, so the brake was in use. It took the lag to be the base plus the queue, and an excused delay is part of both. A lag of 1.1 s thus read as 2.2 s, at which the brake allows nothing.
Earlier attempts had blamed the excuse. On quiet cores the doors are never late, which is why the check held there.

**Fix.** The delay counts once, there and in the rate that fits the lane's room. One run of the same check then ordered 3,995.

**Cost.** None was seen.

**Test.** `TestAnExcusedDelayDoesNotCountTwiceTowardsTheBrake`.

**Left.** Calls are refused for the first seconds, until the delay is excused. Seven runs in which the host took about a third of the processors still ordered only 1,000 to 1,400. In the one that was traced, the lag swung between 1.1 and 2.4 s. A delay that wavers by half a second on full processors still costs some: `TestAThirdOfTheCapacityIsAdmittedThoughSyncsAreSlow`.

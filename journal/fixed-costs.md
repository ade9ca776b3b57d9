# Fixed costs: syncs, wake-ups and the heap's room

[Aligned ticks](aligned-ticks.md) left the wait at a short tick, an idle network and a cold start short of their aims. [The page of earlier figures](figures-of-earlier-commits.md#whole-networks-on-one-machine) has the figures that came of this.
Each step below is **one run** on a shared and busy Zen 5, so read the steps, not the digits.

## The wait at a 5 ms tick

Five operators in one region at 20,000 tx/s, on 16 cores, checked.

| Change | p50, ms | p99, ms |
|---|---|---|
| Before | 19.2 | 27.6 |
| Punctual timers, in the replica and in the lab's links | 17.7 | 24.7 |
| A block goes ahead of the leader's sync, and a page waits only for its commit's | 15.1 | 19.5 |

Go sleeps for whole milliseconds on Linux. A timerfd that nobody reads ends that sleep on time. **Most of that step is probably the lab's,** whose links of 1 ms were too slow. The parts of each step were not measured apart.
What is left is 2.6 ms to the stamp, 4.4 to the block's time, and 7.9 for five hops and three syncs. The second should be nearer 2.5, and is the next to look at.

## An idle network of 21

| Change | Cores | Wake-ups a second, each | PSS, MB |
|---|---|---|---|
| Before | 1.83 | 1,817 | 1,580 |
| The clock's system call no longer wakes Go's monitor | 1.51 | 1,153 | 1,580 |
| Tables follow `memory`, which `localnet` lowers; fewer clock probes and bulk heartbeats | 1.32 | 927 | 969 |
| The idle fetchers of reports wake together (not kept) | 1.43 | 979 | 993 |
| With that, one processor for each operator | 0.95 | 649 | 900 |

Without the fetchers' change, two later runs had 1.08 and 1.20 cores, so it may be worth trying again. Next would be the scrub, which reads a small log again every second, and the two timers of 50 ms.

## The heap's room

A collection costs about 0.35 s of processor time for each live GB. On the same host, touching took 16% of ten cores that five loaded operators shared with their generator.
So in 95ca626 spare room got only half the time that collections took, and none was taken ahead. Touching ahead fell to 5%, but faults took 11%, and no more was ordered.

**That was wrong for a warm operator.** On 21 machines, touching then took half a core just at the step to a burst, and that run collapsed, for this among other causes.
Now an operator with time to spare takes 3.7 GiB ahead, as before. Only a busy one, and any room beyond that, goes by the collections' time. The room's ceiling follows `memory`. This last form is **not measured**. The 3.7 GiB were [later lifted](cost-of-a-unit.md).

## Two missed aims

**21 operators without IFMA, at twice the baseline's rate.** At only 10,000 tx/s, e555d1c took 0.63 cores for each operator: 24% in bundles' signatures, 13% in operators', and 10% in first touches.
The baseline checks a sample of signatures, where we check all, and a bundle of 1 ms has about two calls. Before the lanes of AVX2, three runs ordered at most 30,000, 36,000 and 39,000 tx/s.
We would next check once a tick when processors are short, and verify votes in batches.

**Five operators on ten cores with IFMA, at twice the release's rate.** The generator takes about a third of those cores, and runs 0.3 s late from 240,000 tx/s. Three generators did worse.
The doors' checkers take 17 to 20%, the ledger's stages 9% and the voters 5%. The next run should give the generator cores of its own.

# The step with five liars, and past the peak

## The question for many machines

The makers' step should be 99% ordered with five operators telling any lie, and twice the peak should leave 90% of the peak. Release 0.7.0 ordered 56 to 99.6% under the lies. Since then admission, the voter and the order have changed, and none of these cases was played again. Which of them still fail, and on what? One machine cannot say, since 21 operators need 168 cores.

[The method](the-retail-burst.md#method) is that of the retail burst.

## 2dc86d12

Each row is one run, on one set of machines. All but one were checked, and kept every promise. The next run ended `retail-five-dead` while its checker read, so that has no verdict.

| The step | Hosts took, of the median and the worst machine | Ordered | p99, ms | 0.7.0, on other machines |
|---|---|---|---|---|
| `reverse` | 10, 37% | All | 1,892 | Not played |
| `withhold-reports` | 7, 30% | All | 1,462 | 84% |
| `withhold-bodies` | 15, 61% | 99.7% | 1,823 | 99.6% |
| `censor` | 4, 47% | 89% | | 56; 83% |
| `equivocate` | 10, 55% | 85% | | 85; 97% |
| `past-the-peak`, at 600,000; at 800,000 | 8, 40% | All; 98% | 795 | 95%; 88% |
| `retail-five-dead` | 2, 32% | 96% | | 47% |
| `panic-five-dead` | 5, 37% | 54% | | 9% |

- **The equivocators cost no more than five deaths.** All five were caught within a second. One needed machine then had 2.3 of its 8 cores, and the network waited for its lane. Even at 150,000 the p99 was 2 s.
- **With the censors,** one silence of 1.6 s held back 635,000 calls, which is all that the burst sent in that time. The silence was not traced.
- **Machines differ more than commits do.** The product code that ordered 96% of `retail-five-dead` here is the one that ordered 49% on the set before. So no single run on a new set can judge a change.

## Late doors and a deep window (d120102a)

The question was whether [a door that is late alone](late-alone.md) and [a deep window](a-deep-window.md) help where five are dead. The builds took turns on one set of machines, and all eight runs kept every promise. The second figure is the most that a host took.

| Ordered, of the step | 2dc86d12 | d120102a |
|---|---|---|
| `retail-five-dead` | 89%; 18% | 97%; 16% |
| The same again | 72%; 29% | 56%; 46% |
| `panic-five-dead` | 63%; 14% | 71%; 16% |
| `five-dead` | | All, at a p99 of 1,262 ms; 43% |
| `retail` | | 95.5%; 34% |

So the new code gained 8 points in both pairs whose hosts were alike. The third pair says nothing of the code. In `retail`, a slow leader was replaced as the step began.

## Beside 0.7.0

Admission, the doors and the join have changed again since then. Do the healthy step, five deaths and the retail burst still do as well as 0.7.0 or better, on one set of machines?

[The manual](../docs/performance.md#twenty-one-operators) has the runs of b19840b6. They were on Zen 5, where all earlier sets were Zen 3 or 4. The four of 0.7.0 came first, and then the new ones. All eight kept every promise.

| Seconds 2 to 13 of `retail` | 0.7.0 | b19840b6 | With five dead |
|---|---|---|---|
| Certified at half, 90% and all, ms | 447, 470, 568 | 322, 339, 369 | 617, 659, 661 |
| Published | 622, 836, 1,791 | 432, 524, 815 | 816, 847, 1,212 |
| The median operator's cores | 3.8 | 3.2 | 2.9 |
| Computing; kernel and packets; disk; idle; stolen | 41; 22; 1; 25; 6% | 35; 22; 1; 32; 8% | 32; 21; 1; 35; 9% |
| The voter is busy, at half, 90% and all | 52, 78, 87% | 33, 49, 53% | 28, 35, 68% |
| Joins | 11 | 2 | 1, beside the five that came back |

**A ninth run, `five-dead`, broke promise 4 for 101,506 calls.** A host took 82% of a needed machine. That operator ordered nothing from the step on, and its lane and votes kept the rest going at 81% of the step. At 30.6 s, with the load back at 150,000, its trace has no sample for 6 s. Its lane stopped for as long, and receipts for 6.9 s. So six operators were out, which is beyond f. Receipts resumed about a second after its lane did.

A repeat on the same machines kept every promise. That host then took 64%, and 94% of the step was ordered. It was no quiet control, and 0.7.0 did not play this case there.

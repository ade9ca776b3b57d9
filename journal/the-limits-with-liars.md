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

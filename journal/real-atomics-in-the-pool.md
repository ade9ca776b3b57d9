# The pool stores with real atomics

On amd64 the pool wrote its atomics with plain stores, but not under `-race`. So the race detector checked other code than shipped, and the order of those stores rested on the processor's rules, which do not bind the compiler. A model found that by reading. The gain [had never been measured by itself](the-burst.md).

`BenchmarkPass` at 261,000 units a second, on an idle AMD EPYC, in four alternating runs:

| µs for each unit | The voter | The links | The door |
|---|---|---|---|
| Plain stores | 1.30, 1.25, 1.18, 1.23 | 2.73, 2.50, 2.36, 2.52 | 0.25, 0.22, 0.20, 0.21 |
| Real atomics | 1.29, 1.12, 1.24, 1.23 | 2.69, 2.25, 2.44, 2.34 | 0.25, 0.18, 0.20, 0.19 |

The difference is under the noise, so the plain stores are gone. Only one processor was measured.

CI now runs `test/detect-races`: five operators and their clients under the detector, through a pause, a crash and an empty disk, and the tests of the pool and the log. It found no race, and it fails on one that is planted in the desk. The tests of the links, the doors' sockets and the node also passed once under the detector, but take minutes. One difference from the shipped code is left: `simd.Load` reads a word only to fetch its cache line, and is a prefetch under `-race`.

`BenchmarkLanes` ran beside it, and gave no comparison: it failed in one of four runs before the change and in three of four after. Its output was cut. [The cause](bug-benchmark-of-lanes-failed-by-chance.md) was found later.

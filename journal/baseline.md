# The baseline

The tag `baseline` is commit 0b39b9aa889a: the first that ran end to end and built from a clean checkout.

## One machine

`tidelab run` with the map and traffic of `workloads/world.json`: 21 operators and the generator on an otherwise idle 32-core
virtual machine, 20,000 tx/s for 9 s and then 53,000 for 9 s. Baseline and 00ceb08 ran alternately. The host's other tenants
took 68, 29 and 2 CPU-seconds from the baseline's runs, and 66, 15 and 1 from the others.

| | Baseline | 00ceb08 |
|---|---|---|
| 20,000 tx/s: p50 | 627, 518, 474 ms | 484, 444, 438 ms |
| 20,000 tx/s: p99 | 1,417, 662, 588 ms | 596, 518, 504 ms |
| 53,000 offered: ordered | 15,665, 30,297, 37,502 | 50,129, 53,290, 53,290 |
| 53,000 offered: p99 | refusals in all three | refusals, 631, 580 ms |
| Peak memory | 756-803 MB | 1,439-1,657 MB |
| Promises | promise 4 broken in one run | held |

An earlier set of three baseline runs gave a steady p99 of 586 ms, one run with refusals, and one that broke promise 4 in the burst.

## Real machines

I never ran the tag itself there. The nearest is the tree of twenty minutes later, before any tuning but the pool's table: with
clients flushing every 5 ms it held 150,000 tx/s at p50 540-610 ms and p99 630-780 ms for the busiest sender, with 16-23 us of CPU and
57-159 B from peers a transaction. It fell behind at 220,000. With a 1 ms flush it did not hold 75,000.
See [machine-tuning.md](machine-tuning.md) for the steps from there.

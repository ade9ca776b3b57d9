# The figures of release 87afc58

These were the manual's figures before the rebuild around doors. Their load is 34 sessions that each merge 8 ms of many traders' transactions,
which no fair venue can do. None has been measured again. [Performance](../docs/performance.md) has the crowd's.

A wait runs from a transaction's scheduled send to its verified receipt. Each figure on this page is from **one run**, and the hosts matter more than anything else.
On **busy** hosts an operator needed about 1.6 times the processor time that it did on **quiet** ones. Figures are from busy hosts unless they say so.

| Runs | Commit | What it lacks of today's code |
|---|---|---|
| `faults.json`; more operators | 0f27ef5 | [Less advice after a short outage](reopening-the-door.md), smaller buffers for frames, and fewer pings in a crowd. These were timed on one machine only |
| `five-die.json` | 2ddc124 | Those, passing over forked successors, and the narrow reopening of the door |
| `burst.json`, `hostile.json`, `cartel.json` | e900497 | Those, and a fix for flaky connections |
| Quiet hosts | c1cb459 | Those, the quick change of a stopped leader, and brief holds of lanes |
| One region | 4a8b654 | All changes since 0.2.0 |

## Method

| | |
|---|---|
| Operators | 21 virtual machines with 8 AMD EPYC cores and 32 GiB each. They differ in speed by up to half, and it drifts. Every receipt waits for a sync. |
| Network | The eight sites of `workloads/world.json`, with delay, jitter and 0.01% loss added outside the machines. Its tunnels take one to two of each machine's cores. **The MTU is 60,000.** Nothing was measured at 1,500, where loss costs more. |
| Load | 17 generators and 34 sessions, open loop, 2 million accounts, 211 bytes a transaction on average. Each is signed by itself. Seeds are fresh. |
| Frames | **Each session sends every 8 ms**, and the wait includes that. Sending every 1 ms, quiet hosts held 400,000 tx/s; busy ones [did not hold 75,000](machine-tuning.md) with the first release. |
| Command | [`tidelab` on many machines](../lab/README.md#on-many-machines), with `--no-shape`, and `--tick 8ms` for `load`. The files are in `workloads/`. |

The Go client's `Submit` gathers calls for only 0.5 ms by default. A sender of thousands a second should raise `Config.Gather`.

"Checked" means that `tidelab check` judged every transaction against every promise, and all held. The other figures are the generators' own;
they verify each receipt, but not fairness.

## Waits

| Case | p50, ms | p99, ms | Checked | Target for p99 |
|---|---|---|---|---|
| 150,000 tx/s | 445 | 526 | Yes | 750: met |
| 400,000 tx/s for 2 minutes, with nothing refused | 488 | 616 | Yes | 1,000: met, also in the worst 10 s (682) and at the worst site (676) |
| 150,000 tx/s, five dead | 530 | 612 | Yes | 1,000: met |
| 150,000 tx/s, five lying | 602 | 752 | Yes | 1,000: met; **missed** under [some other lies](figures-of-the-parts.md#waits-under-liars) |
| Quiet hosts, 150,000 tx/s | 432 | 493 | Yes | 750: met |
| Quiet hosts, 400,000 tx/s for 8 s | 438 | 505 | Yes | 1,000: met |
| Quiet hosts, 400,000 tx/s, five dead | 528 | 594 | Yes | 1,000: met; **missed** on [busy hosts](#faults) |
| 150,000 tx/s in one region, sending every 4 ms | 58 | 93 | No | 100: **missed** at the worst generator (114) |

In the first two rows every transaction was a batch by itself, and no pair was inverted. The further aim of p50 400 and p99 500 is **missed**;
[a commit in one round](one-round-commit.md) reaches it, at a cost in safety. [Lossy links](lossy-links.md) have their own figures.

Busy hosts carry 400,000 to 450,000 tx/s. Quiet ones held 600,000 for 10 s, and shed load at 800,000, with half of the processor time in signatures. The aim of 1,000,000 is **missed**.

In the first 10 to 15 s of load after a start, operators take their memory, and p99 is 0.6 to 0.9 s. In the burst one of two feed readers fell behind, and had 22 of 54 million positions at the end.

## Faults

`faults.json` plays liars, real power cuts, stale disks, a pause, a split and a blackout in turn. Its operators take `--outside kill,slow_disk,clock_skew`.
Both `tidelab check` and [the witness](../docs/promises.md) passed it, with seed 244178. [The journal](fault-runs-on-real-machines.md#four-more-runs) has the runs before it, one of which broke promise 4.
`five-die.json` kills five at once, and was checked too.

| Fault | Measured | Target |
|---|---|---|
| The leader and four more are killed at 150,000 tx/s | Nothing refused; p99 842 ms over 5 s, and no wait over 976 ms | A pause of 1.5 s at most, then p99 under 1 s: met |
| The same at 400,000 tx/s | A pause of 953 ms. The other 16 cannot carry that rate, and 8% was refused over 20 s. Quiet hosts refused nothing. | The pause: met. p99: **missed** |
| An operator returns after 60 s | In step within 5 s. Five that returned just after the overload above needed over 11 s. | 30 s: met |
| It returns with an empty or old disk | In step within 4 s. Three that kept their disks through the same power cuts took 11 s. | 30 s: met |
| No quorum for 8 s | No receipt meanwhile. The first come within 1 s of the heal, and the full rate within 4 s. Refusals last for 7 s. | 5 s: met |
| All 21 lose power for 5 s | Start-up takes 1.4 to 2.2 s, and receipts resume within 3 s. Clients' retries then overload it, and some are refused for 13 s. | Promise 4 within 5 s: met |

Memory is flat under steady load. At eb0f090, five operators on one machine at 30,000 tx/s (`tidelab run --retain-mb 1024 --no-check`) each grew by 2 to 5% from the second minute to the twentieth.

## Overload

The target is to order 90% of the capacity when offered twice that, and to recover within 10 s. `hostile.json` offers 800,000 tx/s for 20 s to machines that hold 400,000. Both runs were checked.

| Clients | Ordered, tx/s | Unanswered | Target |
|---|---|---|---|
| Follow [the advice](advice.md), as both clients do | 412,000 | None | Met. Refusals ended within 2 s of the offer falling. |
| Ignore it (`--ignore-advice`, at a1c7769) | 257,000 | 1.3 million, nearly all at one saturated generator | **Missed** |

Five operators on one core each of a shared AMD EPYC machine hold 88,000 tx/s. Offered 176,000 by clients that ignore the advice, they ordered 75,000, and 84,000 with their heaps touched beforehand.
Offered 220,000 where 110,000 held, they ordered 90,000, so the target is **missed**. Every promise held. These are single runs at 05e8eb2 of `tidelab run workloads/overload.json --ignore-advice`, with shorter phases and each operator pinned to its core.

In `hostile.json`'s other phases p99 stayed under 640 ms and nothing was refused: under sends to few operators, crafted cycles, floods of junk and wrong clocks.

## Cost

| For one operator | 150,000 tx/s | 400,000 tx/s | Target |
|---|---|---|---|
| CPU for a transaction | 16.8 µs | 10.6 µs | 15 µs from 60,000 tx/s up: **missed** at 150,000 and below |
| The same on quiet hosts | 11.8 µs | 6.9 µs | **Missed** at 75,000 (20.3 µs) |
| Bytes received beyond the body | 22 | 14 | 150: met |
| Peak memory, at the median operator and the worst | | 3.7 GB; 3.8 GB | 4 GiB: met. **Missed** by five operators in `five-die.json`, at up to 4.5 GB |

## More operators

![CPU, messages, signature checks and p99, against operators and against load](performance.svg)

Above 21, operators shared the machines, so the tick and the sessions' interval are longer, which lowers the cost of a transaction.
None of these runs was checked, and the waits are means over the generators, weighted by their traffic. Messages are computed: an operator gets about 4(n-1) a tick, whatever the load.

| Operators | On one machine | Tick; frames, ms | tx/s | p50, ms | p99, ms | CPU, µs | Client signature checks |
|---|---|---|---|---|---|---|---|
| 5 | 1 | 20; 8 | 10,000 | 387 | 435 | 94 | 0.40 |
| 5 | 1 | 20; 8 | 50,000 | 400 | 487 | 37 | 0.40 |
| 21 | 1 | 20; 8 | 10,000 | 461 | 583 | 136 | 0.29 |
| 21 | 1 | 20; 8 | 50,000 | 439 | 510 | 40 | 0.31 |
| 49 | 3 | 40; 20 | 10,000 | 442 | 478 | 107 | 0.28 |
| 49 | 3 | 40; 20 | 50,000 | 481 | 558 | 32 | 0.30 |

The aim of 50,000 tx/s with 101 operators is **missed**. Five to a machine, they refused 14% of 10,000 tx/s, and ordered 10,000 of 50,000.
[The first release](fault-runs-on-real-machines.md#the-first-release-at-other-sizes) did better there on other hosts, but not side by side on one machine. Its runs have the bytes from peers.

## Interfaces

These figures are the range of **three runs**, at 0094138 with today's audit. Five operators (`tidewater localnet -n 5 --tick 10ms`) and the clients shared eight cores of a 32-core AMD EPYC
virtual machine, with no delay on their links. Other work kept its other cores busy, and the speed of the eight drifted by a third. `timings` is `go run ./test/timings -g GENESIS`, and its `fill` made the logs,
of 211-byte transactions. The long one has 4 to 5.5 million, about 1 GB an operator. Every answer is verified.

| Case | Command | 10,000 positions | Long log |
|---|---|---|---|
| One HTTP submit, p50; p99 | `timings post` | 22 to 25; 31 ms | 23 to 29; 34 to 42 ms |
| One submit, whole process | `tidewater submit hi` | 37 to 38 ms | 44 to 51 ms |
| Receipt lookup, p50 | `timings lookup` | 0.35 to 0.66 ms | 1.1 to 1.4 ms |
| Lookups a second | `timings lookup --callers 16` | 9,200 to 13,400 | 4,100 to 5,400 |
| Replay, Go client | `timings replay --count N` | 11 to 19 ms | 0.83 to 1.17 million a second |
| Replay, CLI | `tidewater feed -n N` | 33 to 39 ms | 0.86 to 1.08 million a second |
| TypeScript in Node, submits a second | The 100-byte case of [its benchmark](figures-of-the-parts.md#the-typescript-client) | 17,000 to 20,000 | 18,000 to 27,000 |
| Its feed, positions a second | The same | 60,000 to 73,000 | 60,000 to 72,000 |
| Start of all five, to ready | `tidewater localnet` | 0.13 to 0.19 s | 0.34 to 0.39 s |
| After `kill -9` at 50,000 tx/s, uncached | The same | | 1.2 to 1.9 s |
| [Audit](figures-of-the-parts.md#audits) | `tidewater audit`, with `--from 1 --to 3000` on the long log | 0.24 to 0.28 s | 167,000 to 219,000 positions a second |
| Explain a pair | `tidewater audit --explain A B` | 0.21 to 0.25 s | 1.4 to 2.0 s |

The crowds are scaled to the eight cores, which they share. The clients' figures are of the current code, in three to five runs.

- **2,500 clients** (`timings crowd`), each connected to all five and sending once a second, got every receipt, at p50 21 to 53 ms and p99 64 to 566 ms. An operator used 0.9 cores and 230 MB.
- **5,000 clients**, in two processes, need more than the eight cores: 3,200 to 4,500 receipts came a second, after up to 1.3 s at p50. Moved to eight other cores, they got every receipt, at p50 26 to 32 ms and p99 under 390 ms.
  Each client costs an operator about 160 us of processor time a second, and part of that even while it is refused. So [a crowd too large for the cores](interface-timings.md#why-a-crowd-collapses) gets slow answers and fewer receipts:
  510 to 5,000 a second with the operators on four.
- **50 readers of a follower** (`timings --via URL readers --readers 50`) kept up with 10,000 tx/s. A page reached them 22 to 325 ms after its agreed time at p50, against 14 to 17 ms for one reader.
  The follower used 0.3 cores and 140 MB. With 200, readers fell behind.

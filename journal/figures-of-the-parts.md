# Figures of the parts

Benchmarks and single runs of one part at a time, each with its command and machine. They come from several commits, and were not all run again after the rebuild around doors.
[Performance](../docs/performance.md) has the figures of the whole.

## The ledger

    go test ./internal/core/ledger -run - -bench Crowd -benchtime 1x

These are for format 1. [Bundles' figures](ledger-speed.md) are later.
The traffic is the crowd's burst on the world map, with 21 operators: 400,000 tx/s in 126,000 frames a second, and a block every 20 ms.
Figures are processor time, the median of three runs, on a 32-core AMD EPYC (Zen 5) virtual machine with a load average of 60 to 150 from other work.
Each stage has one core, which at this rate allows 2.5 µs a transaction.

| Case | Reading and ordering, µs | Sealing, µs | A checkpoint adds to ordering, ms | To sealing, ms |
|---|---|---|---|---|
| `healthy` | 1.35 | 0.53 | 5 | 2 |
| `loss0.01`; `loss0.1` (percent) | 1.44; 1.52 | 0.53 | 6 | 2 |
| `dead5`: five operators dead or out | 1.35 | 0.57 | 10 | 4 |
| `dead5-loss0.1` | 1.73 | 0.52 | 9 | 3 |
| `n101-50k`: 101 operators at 50,000 tx/s, which allows 20 | 4.3 | 0.50 | 1.3 | 0.5 |
| `singles`: every transaction comes alone | 3.5 **missed** | 0.76 | 13 | 6 |
| `backwards1`: one lane lists each frame back to front | 3.2 | 0.52 | 13 | 3 |
| `reverse1`; `reverse5`: liars turn each 100 ms round | 3.6; 3.8 | 0.52 | 11 | 2 |
| `scramble1`; `scramble5`: they move each transaction by up to 200 ms | 4.2; 5.1 | 0.52 | 12; 21 | 4 |
| `scatter5`: the same, each liar by itself | 4.8 | 0.54 | 20 | 4 |

An unexpired transaction takes 51 bytes of memory, or 58 if expiries are scattered: about 200 MB at 400,000 tx/s with a 10 s expiry, and 620 MB with 30 s
(`-bench Ledger -benchtime 1500x`, at 10 s).

## The order alone

The [ledger's figures](#the-ledger) include the order, on the crowd's traffic. Those below are for the order alone (`Add`, 21 `Report`s and `Advance`),
from a cold start, with a block every 10 ms for 2 s. The order uses one core. Times are microseconds of processor a transaction, from one run each,
on a 32-core AMD EPYC (Zen 5) virtual machine with AVX-512 and a load average near 70 from other work. Runs there differ by a fifth.
Traffic is 150,000 single transactions a second unless stated, which allows 6.7 us; 400,000 allows 2.5, and a million 1.
The wait is from the send to the cut that ordered it; agreement comes on top.

    go test ./internal/core/order/lanesim -run '^$' -bench Scenario -benchtime 1x

| Scenario | us | p99 wait, ms | A batch by themselves | Highest floor, ms |
|---|---|---|---|---|
| `healthy` | 3.0 | 222 | 100.0% | shut |
| `healthy-400k` | 4.6 **missed** | 232 | 100.0% | shut |
| `healthy-1M` | 5.2 **missed** | 254 | 100.0% | shut |
| `frames10-400k` | 0.83 | 211 | 100.0% | shut |
| `frames10-1M` | 0.85 | 218 | 100.0% | shut |
| `frames100-400k` | 0.31 | 186 | 100.0% | shut |
| `frames100-1M` | 0.33 | 187 | 100.0% | shut |
| `hold60` | 3.5 | 222 | 100.0% | shut |
| `hold0` | 3.4 | 188 | 0.2% | 0.14 |
| `jitter10` | 4.5 | 260 | 100.0% | shut |
| `loss0.1` | 4.1 | 289 | 100.0% | shut |
| `loss1` | 5.4 | 443 | 100.0% | shut |
| `silent1` | 3.3 | 227 | 100.0% | shut |
| `silent5` | 3.7 | 282 | 98.8% | shut |
| `silent5-loss0.1` | 3.4 | 472 | 1.2% | 3.2 |
| `silent5-loss1` | 6.7 **missed** | 559 | 0.3% | 3.84 |
| `silent5-loss0.1-400k` | 6.2 **missed** | 495 | 0.6% | 3.2 |
| `silent5-loss0.1-frames10-400k` | 1.16 | 472 | 8.2% | 1.92 |
| `silent5-loss0.1-frames100-400k` | 0.25 | 273 | 100.0% | shut |
| `skew` | 6.9 **missed** | 274 | 100.0% | shut |
| `skew-silent1` | 7.1 **missed** | 304 | 99.7% | shut |
| `skew-silent5` | 8.8 **missed** | 348 | 0.0% | 3.2 |
| `skew-scramble5` | 10.4 **missed** | 464 | 2.8% | 1.12 |
| `skew-frames10` | 1.20 | 267 | 100.0% | shut |
| `skew-silent5-frames10` | 1.62 | 348 | 0.1% | 1.92 |
| `skew-scramble5-frames10` | 8.3 **missed** | 461 | 0.1% | 0.28 |
| `target1` | 3.3 | 221 | 100.0% | shut |
| `target1-loss1` | 5.7 | 453 | 98.8% | shut |
| `target5` | 3.0 | 226 | 100.0% | shut |
| `reverse5` | 4.0 | 231 | 100.0% | shut |
| `scramble5` | 5.4 | 339 | 100.0% | shut |
| `scramble5-seed2` | 5.5 | 271 | 100.0% | shut |
| `scramble5-seed3` | 5.2 | 405 | 96.6% | shut |
| `scramble5-frames10-400k` | 6.5 **missed** | 356 | 99.8% | shut |
| `scramble5-loss0.1` | 8.0 **missed** | 449 | 2.7% | 1.6 |
| `scramble5-loss1` | 11.5 **missed** | 534 | 0.2% | 1.92 |
| `scramble5-withhold160` | 5.8 | 371 | 100.0% | shut |
| `scramble5-withhold350` | 6.0 | 438 | 0.0% | 4.48 |
| `scramble5-withhold1000` | 6.9 **missed** | 437 | 0.0% | 4.48 |
| `liars1-ring1` | 4.9 | 369 | 0.1% | 7.68 |
| `liars1-ring5` | 4.4 | 372 | 0.3% | 7.68 |
| `liars1-ring5-loss1` | 6.7 **missed** | 567 | 0.3% | 6.4 |
| `liars5-ring1` | 4.8 | 400 | 0.1% | 6.4 |
| `liars5-ring4` | 4.6 | 402 | 0.2% | 5.12 |
| `liars1-ring1-spread450` | 6.2 | 372 | 0.0% | 25.6 |
| `liars5-ring1-spread450` | 5.8 | 416 | 0.1% | 20.48 |

`frames10` is frames of 1 to 10 transactions, `hold60` a `hold` of 60 ms, `silent5` five silent lanes, `loss1` 1% loss, and `skew` a delay of 50 to 200 ms drawn afresh for each frame and lane.
`target`, `reverse` and `scramble` are kinds of liar, `withhold` is how far the leader keeps five honest lanes behind, and `ring` is the dissenters on each edge of a planted cycle.
Liars who scramble break up frames, so frames do not help against them. One such liar is enough, so operators [put it out](../internal/core/lane/README.md#standing) if the order falls behind.

Of the 36 scenarios at 150,000 tx/s, one core **misses that rate in 10**, taking up to 1.7 times as long as it may.
**400,000 and 1,000,000 tx/s are missed when every transaction comes alone.** They need frames.
The valve bounds the number of steps, but a search can cost up to one comparison for every 16 pending entries. When the order falls behind, operators refuse new load.

    go test ./internal/core/order -run '^$' -bench 'Lonely|Backlog'

| Large states, one run | Memory | Time |
|---|---|---|
| A backlog of a million single transactions in one block, also across an outage of a day | 510 to 570 MB | 4.2 to 5.3 us each |
| Five liars, each with a million entries that nobody else lists | 810 MB | Other traffic 0.8 us; a snapshot 185 MB and 0.8 s |
| Five liars who all list the same million | 300 MB | Other traffic 1.9 us; a snapshot 41 MB and 0.2 s |

The [ledger](../docs/protocol.md#bars) caps such entries at about half of that. Memory is reused, but not returned.

## Simulated races

Share of races that the thief wins, by the victim's lead. These are simulated lanes: 21 operators on eight sites, 150,000 tx/s, no network or agreement.
Each figure is over 1,040 races or more and 22 choices of liars, who know the future but follow simple strategies. The three rules see the same lanes.

    go test ./lab/rivals -run '^$' -bench 'Races/^target5$' -benchtime 22x

| Case | Rule | 1 ms | 2 | 5 | 10 | 20 | 30 | 50 | 100 |
|---|---|---|---|---|---|---|---|---|---|
| One liar (`target1`) | **Tidewater** | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
|  | Median stamp | 73.2 | 56.1 | 44.3 | 31.7 | 16.5 | 0 | 0 | 0 |
|  | Majority edges | 65.1 | 60.1 | 50.4 | 33.5 | 18.2 | 8.6 | 0.3 | 0 |
| Five liars (`target5`) | **Tidewater** | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
|  | Median stamp | 100 | 100 | 99 | 96.5 | 89.8 | 64.5 | 17.2 | 0 |
|  | Majority edges | 98.2 | 97.8 | 96.9 | 95.6 | 86.6 | 72.7 | 36.8 | 7.4 |
| Five liars who scramble, 1% loss (`scramble5-loss1`) | **Tidewater** | 99.5 | 99.3 | 90.6 | 13.2 | 0 | 0 | 0 | 0 |
|  | Median stamp | 100 | 100 | 99.5 | 97.5 | 93.4 | 82.2 | 56.9 | 14.9 |
|  | Majority edges | 98.6 | 98.4 | 98.4 | 96.1 | 93.7 | 83.8 | 58.7 | 11.9 |
| Five liars whose leader keeps five honest lanes out (`scramble5-withhold1000`) | **Tidewater** | 99.9 | 99.9 | 99.5 | 94.7 | 59.7 | 4.1 | 0 | 0 |
|  | Median stamp | 100 | 100 | 99.2 | 95.7 | 90.2 | 66.5 | 17.5 | 0 |
|  | Majority edges | 98.6 | 97.9 | 97.5 | 94.8 | 88 | 69.2 | 26 | 0.3 |
| One liar, planted cycles, 150 ms spread (`liars1-ring1`) | **Tidewater** | 81.6 | 68.8 | 56.3 | 0 | 0 | 0 | 0 | 0 |
|  | Median stamp | 73.2 | 56.1 | 44.3 | 31.7 | 16.5 | 0 | 0 | 0 |
|  | Majority edges | 65.3 | 57.7 | 55.3 | 40.1 | 16.6 | 6.3 | 1.1 | 0.1 |
| Five liars, the same (`liars5-ring1`) | **Tidewater** | 100 | 100 | 100 | 100 | 100 | 100 | 0 | 0 |
|  | Median stamp | 100 | 100 | 99 | 96.5 | 89.8 | 64.5 | 17.2 | 0 |
|  | Majority edges | 99.1 | 99.1 | 97.7 | 96.9 | 89.2 | 73.9 | 40.9 | 8.3 |
| One liar, planted cycles, 450 ms spread (`liars1-ring1-spread450`) | **Tidewater** | 88.9 | 80.5 | 63.1 | 41.4 | 4.1 | 0 | 0 | 0 |
|  | Median stamp | 73.2 | 56.1 | 44.3 | 31.7 | 16.5 | 0 | 0 | 0 |
|  | Majority edges | 65.6 | 59.2 | 53.1 | 39.2 | 19.9 | 9.4 | 1.1 | 0.4 |
| Five liars, the same (`liars5-ring1-spread450`) | **Tidewater** | 100 | 100 | 100 | 100 | 100 | 100 | 97.8 | 0.3 |
|  | Median stamp | 100 | 100 | 99 | 96.5 | 89.8 | 64.5 | 17.2 | 0 |
|  | Majority edges | 98.9 | 98.1 | 97.7 | 95.8 | 87.8 | 74.4 | 42.5 | 11.4 |

With cycles planted at a 450 ms spread, which is beyond `hold` and `deadline`, five liars do better against this rule than against medians.

In these simulations the valve stays shut when healthy, with one or five lanes silent, with 1% loss, and with five liars who plant no cycles.
It opens when five lanes are silent or scrambling and there is also loss or skew, when honest lanes are kept out, and under planted cycles.

## Agreement

These come from package `consensus`'s simulation of 21 operators on the map of `workloads/world.json`, with a
10 ms tick (half the default), 2 ms syncs and 1 ms to order a block. They count simulated time, so they do not depend on
the machine. The wait runs from a moment until the final watermark passes it, at the clients' sites. It
leaves out the client's path to the operators.

    go test ./internal/core/consensus -v                     # everything below but the first table
    go test ./internal/core/consensus -run Study -study -v   # the first table

| Leader | Wait, p50 / p99 (ms) | With five others dead |
|---|---|---|
| Oregon | 335 / 391 | 414 / 447 |
| Frankfurt | 348 / 389 | 448 / 497 |
| Virginia | 355 / 406 | 433 / 462 |
| London | 358 / 398 | 452 / 498 |
| Singapore | 361 / 428 | 485 / 569 |
| Tokyo | 380 / 463 | 451 / 511 |
| Sydney | 428 / 513 | 497 / 558 |
| São Paulo | 466 / 518 | 539 / 571 |

| Event, with the leader in Oregon | Longest pause in output |
|---|---|
| The leader and the next four die in silence | 598 ms |
| They stop, and their connections close | 400 ms |
| The leader turns slow, empty or invalid | 564 to 566 ms |
| The leader withholds its messages from eight operators | 741 ms |
| Five liars starve three operators and withhold commits | 587 ms |
| A renewal, with 20 ms of jitter each way | 295 ms |

A leader that slows by degrees is replaced at a delay of 340 ms.

## Storage

The median of six runs and the worst in brackets, on a 32-core AMD EPYC virtual machine with AVX2, with ext4, a warm page cache, 21 operators and 230-byte transactions.
The last two rows are in simulated time.

| What | Figure | Command |
|---|---|---|
| Sync of 400 KiB, 300 times a second | p50 0.8 (1.7) ms, p99 1.2 (2.9) ms | `go test ./internal/store/wal -run - -bench Sync -benchtime 700x` |
| The same for 21 logs on one disk, 24 KiB each | p50 1.2 (1.3) ms, p99 2.0 (2.7) ms | |
| Archiving a transaction, index included, body not | 0.09 (0.12) µs, 10.4 bytes | `go test ./internal/store/archive -run - -bench . -entries 20000000` |
| Lookup by ID among 20 million; of an absent ID | 0.82 (0.87) ms; 0.11 (0.12) ms | |
| Feed replay from disk, one reader | 420,000 (400,000) tx/s | |
| Opening the log and the archive | 0.20 (0.22) s | |
| A catalog of 10 billion positions (summaries only): loading; choosing tables | 55 (60) ms; 3.7 (3.9) µs | |
| A wiped node joins at 150,000 tx/s | 3.8 s; up to 5.8 s with five faulty peers | `go test ./internal/store/catchup -run - -bench Return -benchtime 1x` |
| Age of its checkpoint then; backfill rate | 0.8 to 2.0 s; 260,000 tx/s | |

## Audits

Positions a second, over three audits of saved reports. They shared eight cores of a busy AMD EPYC virtual machine with the idle operators.
The history came from `tidewater localnet` and `go run ./test/timings -g GENESIS fill`.

| History | Whole audit | With `--skip-signatures` |
|---|---|---|
| 5 operators, 1.5 million transactions at 50,000 tx/s | 235,000 to 274,000 | 455,000 to 507,000 |
| 21 operators, 300,000 at 10,000 tx/s | 79,000 to 94,000 | 119,000 to 128,000 |

[Later runs](figures-of-merged-traffic.md#interfaces), which fetched the reports, were a quarter slower. Each operator's reports add work, so an audit may not keep up with 21 of them at 150,000 tx/s.
Audit a busy network by ranges, which are independent and can run on several machines.

## Doors

| Load | Core | Each door | All together |
|---|---|---|---|
| None, 2 doors | | 0.07 cores, 21 MB | |
| 100,000 TLS clients on 8 doors, 100,000 tx/s in 41,000 frames a second | 1.3 cores | 0.22 cores | 3.5 cores, 3,440 MB at peak |

These are single runs on a busy 32-core AMD EPYC virtual machine, over loopback. The second is `tidelab solo` with a crowd of that size, and its shares are from the processes' profiles.

## Changes of committee

One run of `tidelab run workloads/rotation.json`: 21 operators on the world map at 20,000 tx/s, all on 20 cores of one busy machine.
Every one of 756,385 transactions got a receipt, and the feed was never silent for more than 430 ms.

| Phase | Wait, p50 | p99 | Longest |
|---|---|---|---|
| Before | 503 ms | 670 ms | 814 ms |
| Five keys rotate | 551 ms | 788 ms | 902 ms |
| All 21 rotate, and every connection is replaced | 520 ms | 741 ms | 941 ms |

`go test ./lab/sim -run PausesTheFeed -v` gives simulated pauses with a replaced operator too. `tidelab sim --seams`, the [witness](../lab/README.md#the-witnesss-faults) and the [model](../model/README.md#the-seam) check the seam under faults.

## The Go client

`go test ./test -run '^$' -bench ClientCost -benchtime 60000x` measures its cost.
A maker that sends 70,000 transactions a second, in a frame each millisecond, spent 9 µs on each with 5 operators, receipts included and signing not. Writing them to 21 over TLS took 13 to 17 µs
(`go test ./client -run '^$' -bench Maker -benchtime 140000x`). Both ran on a busy 32-core x86-64 machine.

With the `client_url`'s door killed at all five operators at once, the longest wait for a receipt was 64 ms, and with those doors paused, 475 ms
(`go test ./test -v -run LeaveAFailedDoor`, on one machine).

## The TypeScript client

Microseconds of wall time for one transaction or receipt, the best and worst of three runs of `npm run bench`. Node 20.20 and Chromium 156 shared four cores with five operators,
on a 32-core x86-64 machine that was busy with other work.

| | Node, 100 B | Node, 4,096 B | Chromium, 100 B | Chromium, 4,096 B |
|---|---|---|---|---|
| Sign, thousands at once | 46-53 | 46-63 | 67-69 | 78-126 |
| Sign, one at a time | 273-464 | | 100-167 | |
| Submit thousands, to their receipts | 40-61 | 122-222 | 54-78 | 447-721 |
| Follow and verify | 12-13 | 21-30 | 15-23 | 112-139 |
| Verify a lone receipt (4 votes) | 769-932 | | 456-598 | |

Signatures use the runtime's Web Crypto. Where that lacks Ed25519, as in a page that is not a secure context, the answers are the same but take 400 to 1,100 µs to sign and 600 to 2,200 µs to check.

## Waits under liars

From `workloads/cartel.json` on 21 real machines at 150,000 tx/s, in phases of 20 s. A healthy network's p99 was 515 ms, and the target is 1 s.

| Liars | p99 to a verified receipt |
|---|---|
| One front-runs | 530 ms |
| Five front-run, and lead | 752 ms |
| They also plant cycles | 1,001 ms: **missed** |
| They censor three makers and 5% of accounts | Victims' p50 is at most 11 ms above that of others at their site, and their p99 at most 33 ms. |
| They fork their lanes, vote twice, forge receipts and lead in turn | **Missed.** The feed stopped once, for 1.9 s, and 44,618 were refused. That also set the p99 of the censoring before it, at 2.4 s. Forked successors are now passed over, which [on one machine](leaders-and-timeouts.md#liars-in-a-row) gives 1.1 to 1.5 s, with none refused. |
| They withhold bodies, commit votes and receipts | 741 ms |
| They delay their reports and votes by 80% of the allowance | 670 ms |

**Floods through lying lanes still cost time.** In `workloads/flood-forgeries.json` and `flood-references.json`, two of nine operators flood and plant cycles.
Six or more runs of each with `--liars-lead`, on one shared machine and at about 31a6957, broke no promise. With 200,000 bodiless references a second, the lanes were [put out](../internal/core/lane/README.md#standing).
p99 was 0.38 to 0.48 s on 14 cores and 0.51 to 0.86 s on five, and nothing was refused. With 50,000 forgeries a second, too few to put them out then, p99 was 0.55 to 0.66 s on 14 cores
and 1.1 to 1.5 s on five, where up to 208 of 40,064 transactions were refused. An operator then took 3.6 GB.
Liars who stay below the limits on junk can fill their [caps of lonely references](../docs/protocol.md#bars), which every checkpoint then carries.
They can also add 100,000 valid transactions a second past admission control.

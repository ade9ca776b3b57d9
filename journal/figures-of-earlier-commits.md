# Figures of earlier commits

[The manual](../docs/performance.md) has today's figures. These are the runs that other entries cite.

A wait runs from a transaction's scheduled send to its verified receipt. The load is a crowd, `workloads/crowd.json`: 240 makers that send every millisecond,
and thousands of retail clients, each with its own TLS connection to every operator. It is open loop, with fresh seeds. Each figure is from **one run** unless it says otherwise.
Each names its commit. Those after 87afc58 are development commits, which the history holds as one, 42c9e56.

**Only the first three sections are of bundles.** The others are of format 1.

## Bundles at full size

21 operators and 16 generators each have a machine of 8 AMD EPYC (Zen 5) cores, and each operator 8 GiB. The lab delays the links, and the MTU is 60,000.
The traders share 32 sessions (`load --sessions 2`), and each makes its own bundles. The phases are short ones of `workloads/full-surge.json`, `full-outage.json` and, with `--liars-lead`, `full-cartel.json`.

These are four runs of 66981f9. The hosts took up to half of some machines' time, so one or more honest operators were behind in each burst, besides the faults.
Three passed the checker. The run to a million, which had 400 makers, was not checked.

| Case | Offered, tx/s | Ordered, tx/s | p99, ms |
|---|---|---|---|
| Healthy | 150,000 | All | 582\* |
| Healthy, for 6 to 12 s | 400,000 | All in three runs, and 252,000 in the one with the busiest hosts | 750; 1,277\*; 4,620 just before the deaths |
| Healthy, for 8 s | 550,000 | All | 786 |
| Healthy, for 8 to 10 s | 700,000 | All; 285,000 | 1,720 |
| Healthy, for 15 s | 1,000,000 | 212,000: **missed**. All of 150,000 from about 3 s after. | |
| Five dead for 12 s, and clients retry | 400,000 | 228,000: **missed** | |
| The 16 s after they restart | 400,000 | 163,000 | |
| Five front-run and plant cycles; five reverse | 400,000 | 193,000; 236,000: **missed** | |

\* The median generator's.

**The crowd's burst collapsed** in its one run, of 115e19c. It had 90,000 clients, and eight doors for each operator on four more machines, whose tunnels were nearly full at 150,000 tx/s.
It ordered all of 75,000 at a p99 of 745 ms, 138,000 of 150,000, and 48,000 of 400,000. It **broke promise 4**, and no other. [The journal](bundles-at-full-size.md) has the causes, and the runs of earlier commits.

## With bundles

These are of [one operator](#one-operator) on 8 cores, with the traffic of `workloads/crowd.json` in short phases.

| Load | Machine | Cores | p99, ms | Refused |
|---|---|---|---|---|
| 150,000 tx/s from 12,000 clients | No IFMA; three checked runs of about 4a4703c | 4.0, 3.8, 3.9 | 600, 616, 651 | None |
| The same in format 1 | Likewise | 4.4, 4.3, 4.4 | 608, 621, 676 | None |
| The same on release 5c5849b | Six runs, alternating with those | 5.0 to 5.2, and over 6 twice | 623 to 694 in three | The other three: 0.5%, 43% and 62% |
| 400,000 tx/s for 15 s from 100,000 clients, with 8 GiB | IFMA; one checked run of 0ca06da | 6.6 | 713: 665 is **missed** | None |
| The same, with five dead | Likewise | 6.1 | 885 | None |
| The same, while five scatter their reports | Likewise | 6.3 | 846 | None |
| The same, while five reverse them | Likewise | 6.4 | 1,065: 1,000 is **missed** | None |

The voter was 34 to 38% busy in those bursts. After only 3 s of warm-up, two runs on a busy machine ordered 296,000 and 268,000 of that burst, which **misses** the target of no refusals.

Five operators with a core each played the three [files of an overload](#overload) side by side on 32 cores with IFMA, at 0ca06da. The surge was then played once more, on 16 cores. All passed the checker.

| Trouble | Offered, tx/s | Ordered, tx/s | From 3 s after |
|---|---|---|---|
| None | 100,000 | All in two runs, and 81,000 | |
| A surge | 200,000 | 60,000, which **misses** 90% of the peak; 120,000 | All, at a p99 of 569 and 480 ms |
| One dies, in the run that held 81,000 | 100,000 | 65,000: **missed** | All, at 737 ms |
| One lies and leads | 40,000, and a burst of 100,000 | All | All, at 1,155 ms |

[Clients with no window](lots-for-chains.md#on-real-operators) get less. The journal also has [the ledger](ledger-speed.md), [the voter](late-frames.md), [the doors](cost-of-a-frame.md), [the audit](audit-speed.md) and [refills](refill-speed.md).

## Whole networks on one machine

These are of 145013d, and of bd12a30's changes for one region on Zen 5. Loads rise in steps of 4 s, and the generator shares the cores. All our loaded runs passed the checker. [The journal](fixed-costs.md) has the profiles.

| Case | Idle Zen 3, no IFMA | Shared Zen 5 | Target |
|---|---|---|---|
| 21 operators on 32 cores, `workloads/world.json`: most ordered, tx/s, in alternating runs of cf76bf3 | 30,000; 42,000; 51,000. The first version: 58,000, which broke a promise; 49,000; 50,000 | | Twice the first version: **missed** |
| Five on ten cores, `--tick 8ms --sessions 2`: most with none refused, tx/s | 180,000. 5c5849b ordered 72,000 of 100,000. | 240,000 at a p99 of 2.3 s. 5c5849b, unchecked: 0.6 s | Twice 5c5849b: **missed** with IFMA |
| Five in one region, 20,000 tx/s, `--network-tick 5ms`: p50 and p99, ms | 20.0 and 30.3 | 15.7 and 21.8 | 15 and 25: **missed** but for Zen 5's p99 |
| An idle `localnet` of 21: cores and PSS | 1.21 and 0.93 GB | 1.08 and 0.94 GB | 1 GB, and 1 core, which is **missed** |
| `solo` on 8 cores, 12,000 clients: 400,000 tx/s for 8 s, after 3 s of 75,000 | None refused, p99 739 ms, 3.7 GB | | None refused |

## A surge, deaths and liars at full size

21 operators and 16 generators each have a machine of 8 AMD EPYC cores with IFMA. The lab delays the links, and the MTU is 60,000.
**This traffic is merged, and is not the crowd:** each generator has two Go clients, which send a frame every 8 ms (`load --tick 8ms --sessions 2 --drain 10s`).
The files are `workloads/full-surge.json`, `full-outage.json` and, with `--liars-lead`, `full-cartel.json`.

Each cell has two runs: of 86e7707, and of 9574fa8 on hosts that took up to 46% of some machines' time. All six passed the checker.

| Case | Offered, tx/s | Ordered, tx/s | p99, ms |
|---|---|---|---|
| Healthy | 150,000 | All | 520; 524 |
| Healthy, for 10 s | 400,000 | All | 571\*; 598 |
| A surge of 12 s | 700,000 | 589,000; 529,000 | |
| The 46 s after it | 150,000 | All but 201; 35 | 540\*; 590 |
| Five die for 20 s of a burst, and clients retry | 400,000 | All | 786; 807 |
| Five lie: the worst of eight phases | 150,000 | All | 1,405; 1,069. The target of 1,000 is **missed**. |
| Five front-run and plant cycles, for 10 s | 400,000 | All | 1,114; 1,257: **missed** |

\* The median generator's.

After a split with no quorum, refusals lasted about 5 s. After a restart of all operators they lasted about 15 s, with 716 calls unanswered, and 6 s. The target of 3 s is **missed**.

With no window and at 1.5 times the rates, the first machines held 600,000 tx/s at a p99 of about 700 ms, unchecked, and the second ordered 346,000 of it.
Offered 1,050,000, they ordered about 200,000 and 361,000. In both, the busiest generator's link filled and its clients never recovered. The second run **failed** for their 3.3 million unanswered calls.

## On real machines

| | |
|---|---|
| Operators | 21, at eight sites. Each has a core on 8 AMD EPYC cores and five doors on 3 cores each. The hosts were shared and busy, and differed twofold in speed. |
| Network | The file's delays and jitter, and 0.01% loss, added outside the machines. **The MTU is 60,000.** Its tunnels took 0.6 to 1 core of each machine. |
| Load | 20,000 retail clients, so 425,000 connections, from 71 generators of 6 cores. The largest maker's tunnel was full. |
| Command | [`tidelab` on many machines](../lab/README.md#on-many-machines), with `--doors 5 --no-shape`, judged by `tidelab check`. |

| Case | p50, ms | p99, ms | Refused | Generators late at p99, ms | Target for p99 |
|---|---|---|---|---|---|
| 75,000 tx/s, from a cold start | 499 | 748 | None | 4 | |
| 150,000 tx/s for 24 s | 553 | 739 | None | 6 | 600: **missed** |

That run is of fdd1e75, less three small fixes, and one slow operator was out of step in it. Its doors read with a goroutine for each client, which costs more than the event loop.
Every transaction was a batch by itself, and no pair was inverted. An operator's core and doors used 5.1 cores, for 57,000 frames a second. They peaked at 4.8 GB together, in the faults that followed.
Two runs of slightly earlier commits had a p99 of 784 and 844 ms.

Five such operators at five of those sites, at 1ed1a0c, had a p50 of 627 and 659 ms at 150,000 tx/s, and a p99 of 737 to 1,032 ms. At 225,000 they refused nothing, and p99 was 2.0 s.
Their generators and tunnels were near their limits, and [most positions shared one batch](independent-check-3.md#2-most-positions-were-in-one-batch).

A crowd has not run at an MTU of 1,500. Nor has a comparison of different numbers of doors.

## Faults

At 21 operators and 150,000 tx/s, the leader and four more stop, and return 19 s later. Five dead leave no spare, so the network then runs at the pace of its slowest machine.

| The other 16 | While five are dead | `tidelab check` |
|---|---|---|
| Keep up | Nothing refused. p99 is 1,241 ms for 5 s, and then 940 ms, with p50 715 ms. | Passed |
| Include one or two that had fallen behind already | 16 to 38% refused, and p50 is 3 to 5 s. | **Failed promise 4** in both checked runs, for 36,000 and 89,000 transactions. No other promise broke. |

The first row is a kill, and the second real power cuts. Both are of the time of fdd1e75, when an operator that fell behind under this load [stayed behind](trailing.md). They have not been run since.

These are of [the five operators](independent-check-3.md) above, at 150,000 tx/s. `tidelab check` passed both runs. The witness **failed** the one with an overload, on the order of a client's own transactions.

| Fault | Result |
|---|---|
| One operator loses power, is paused, is cut off, and returns on an old disk and on an empty one | Nothing refused, and p99 1,077 ms. It was back in step in 11, 10, 8, 22 and 15 s, against a target of 30. |
| One lies in five ways | Nothing refused, and p99 1,139 ms |
| All keys change | Nothing refused, and p99 1,618 ms |
| One door of each dies, at 225,000 tx/s | 7.7% refused: **missed** |

After a blackout of 8 s, with five operators of 3 cores on one machine, [nothing is refused once receipts resume](backlog-after-an-outage.md) at 60,000 tx/s, in three runs.
At 120,000, refusals last 4.6 s, which **misses** the target of 3. At 50,000, doors that die or hang lose nothing, and p99 is [1.9 to 2.7 s](independent-check-4.md#under-load) meanwhile.

## One operator

[`tidelab solo`](../lab/README.md#solo) runs one operator on 8 cores and 4 GiB among 20 stand-ins. The idle network there has a p99 of about 565 ms.
Unless another commit is named, these are of 0f227e8, on a shared AMD EPYC (Zen 5, with IFMA), whose speed drifts by a quarter.

    bin/tidelab solo workloads/crowd.json --client-scale 0.6 --out runs/solo

That is 12,000 retail clients, in one process. The run below had a longer warm-up, of 16 s, and shorter phases round the burst. It **passed the checker**, with nothing refused and 3.7 GB at the peak.

| Load | Frames a second | Cores | Voter busy | p50; p99, ms | Target |
|---|---|---|---|---|---|
| 150,000 tx/s for 10 s | 57,000 | 2.7 | 24% | 499; 584 | 4 cores |
| 400,000 tx/s for 60 s | 126,000 | 5.7 | 55% | 520; 635 | 8 cores and 665 ms. The voter's 50% is **missed** |

In the burst the worst 10 s had a p99 of 647 ms, and the generators were 11 ms late at p99. Three shorter bursts took 5.6 to 6.0 cores, and their worst 2 s had 752 to 822 ms.

**100,000 clients** (`--client-scale 5`) take eight door processes, on four of the cores. These are three runs of 6 to 8 s a phase, with the generators' own p99 over each 2 s, and not checked.

| Load | Cores: the core; the doors | Median p99, ms | Refused | Target |
|---|---|---|---|---|
| 150,000 tx/s | 1.9 to 2.1; 2.3 to 2.5 | 591 to 603 | None | 4 cores: **missed** |
| 300,000 tx/s | 2.8 to 3.0; 3.0 to 3.2 | 667 to 684 | 0 to 355 | |
| 400,000 tx/s | 3.6 to 3.7; 3.4 to 3.6 | 900 to 946 | 0 to 792 | 665 ms: **missed** |

On a slow minute that burst failed, at ab282fc. At ea3414b, with doors and core on the same 8 cores, 150,000 tx/s took about a core more, and the burst collapsed in two runs of three.

**Without IFMA, 8 cores do not hold the burst.** On an idle Zen 3, in three runs of ab282fc, 150,000 tx/s from 12,000 clients took 4.2 to 4.6 cores at a p99 of 600 ms, and of 400,000 it ordered 208,000 to 270,000.
From 100,000 clients, at 06b15a3, 150,000 took 6.7 to 6.9 cores and one run of three refused 4,127, and 220,000 did not hold. The bursts of 400,000 broke promise 4 too, since the stand-ins go on listing what the operator sheds. [The journal](reading-first.md) has every run.

These are of earlier commits, and only the first was checked:

| Load | Cores | p99, ms |
|---|---|---|
| Release 87afc58 at 150,000 tx/s, on the idle machine | 5.5 to 5.8 | 639 to 836 |
| 400,000 tx/s with five dead, at 2ca9307 | 5.9 | 1,015, against a target of 1,000 |
| 250,000 tx/s with five reversing their reports, likewise | 5 | 839 |
| 101 operators at 50,000 tx/s, likewise | 3.2 | 535 |

## Overload

These are of 99d8330, on idle 32-core AMD EPYC machines without IFMA. Two networks ran side by side on 16 cores each, with one core for each operator. The clients are two sessions at each site, not a crowd.

    bin/tidelab run workloads/collapse-surge.json --cores 1 --tick 8ms --sessions 2 --drain 3s --out runs/surge

"No window" adds `--ignore-advice`, so clients [hold nothing back](advice.md). Deaths are `collapse-die.json` without `--drain`, and lies are `collapse-liars.json` with `--liars-lead`. Other rows change the rates and the number of operators.

The peak is the most that a healthy network held for 4 s with nothing refused. In three runs of 5ecc238 it was 46,000, 52,000 and 52,000 tx/s at five operators, and 44,000 each time at nine. The table uses the medians.
Trouble lasts 9 s, and the offer before and after is 40% of the peak. The dead stay dead. Each figure is one run, and a transaction counts where it was scheduled.

| Operators | Trouble | Ordered in its first 3 s, % of the peak | In its last 6 s | Target for those | Refused in those, % of calls | p99 before, ms | p99 from 3 s after, ms |
|---|---|---|---|---|---|---|---|
| 5 | Twice the peak | 63, 78, 85 | 85, 97, 102 | 90: **missed** once | 58, 52, 49 | 553, 493, 509 | 466, 468, 470 |
| 5 | The same, no window | 72, 89, 88 | 72, 88, 90 | 80: **missed** once | 64, 56, 55 | 557, 532, 582 | 471, 467, 480 |
| 5 | Five times, no window | 62, 62, 64 | 72, 76, 71 | 60 | 86, 85, 86 | 543, 510, 541 | 519, 539, 473 |
| 5 | One dies at the peak, and clients retry | 91, 87, 70, 88, 100 | 89.8, 84, 82, 84, 100 | 90: **missed** four times | 10, 16, 18, 16, 0 | 602, 547, 557, 588, 561 | 600, 666, 598, 676, 618 |
| 5 | One lies and leads, at 40% | All | All, three times | All | 0 | 493, 484, 497 | 590, 580, 600 |
| 9 | Twice the peak | 73 | 100 | 90 | 50 | 553 | 463 |
| 9 | The same, no window | 95, 100, 98 | 104, 106, 93 | 80 | 48, 47, 53 | 559, 526, 497 | 462, 463, 474 |
| 9 | Five times, no window | 81 | 89 | 60 | 82 | 569 | 461 |
| 9 | Two die at the peak, and clients retry | 100 | 100 | 90 | 0 | 537 | 655 |
| 9 | Two lie and lead, at 40% | All | All | All | 0 | 509 | 596 |

Every call got an answer, and nothing was refused from 3 s after the trouble. With operators dead, or after lies, p99 was then up to 120 ms higher, which **misses** the target of the usual wait. The generator was at most 18 ms late at p99.
The checker found no broken promise. It **failed** the first three runs with a death, which gave the dead operator only 3 s to be ready after the run, and passed all others.
[The journal](the-cure-on-one-machine.md) has release 5c5849b beside these, and the calls that were placed out of their client's order.

In an earlier commit's flood of fresh keys, at three times what was ordered, makers lost 0.4%.

## Signatures

A processor with AVX-512 IFMA checks signatures in eight lanes. With only AVX2 it does so for batches of 24 or more. All else uses curve25519-voi, with the same verdicts.
`GODEBUG=cpu.avx512dq=off` turns IFMA off. These are medians on one core of a busy AMD EPYC (Zen 5), with the crowd's mix of keys.

| µs | IFMA | curve25519-voi |
|---|---|---|
| A transaction alone | 53 | 38 |
| Each in a batch of 8; 64; 256; 2,048 | 7.8; 4.5; 2.6; 2.1 | 22; 20; 13; 11 |
| Each in a batch of 256, with one bad; all bad | 8.0; 11 | 32; 51 |
| An operator's signature | 10 | 40 |
| A certificate of 15 votes | 97 | 300 |

On a machine without IFMA, each in a batch of 64; 256; 2,048 took 17; 14; 8.7 µs, against 25; 18; 13 with curve25519-voi, as medians of three runs.
There, five operators and their generator on ten cores (`tidelab run --tick 8ms --sessions 2`) refused nothing up to 180,000 tx/s, in three checked runs of 55174ea with steps of 3 s.
Their p99 was 621 to 840 ms at 150,000, and over 1.1 s at 180,000. Release 5c5849b, in format 1, held 70,000 in two runs and refused from the start in a third.

No mix of bad signatures costs much more than all bad. With IFMA, an operator's key gets 104 kB of tables when its signature is first checked alone.

    go test ./protocol/... -run '^$' -bench 'Crowd|BadSignatures|OperatorsSignatures'

## Elsewhere

- [Fairness](../docs/fairness.md) under attack, and [the parts alone](figures-of-the-parts.md).
- [An audit, and the TypeScript client](audit-speed.md).
- [The Python client](python-client.md#figures).
- [Release 87afc58 with merged traffic](figures-of-merged-traffic.md), and the timings of its interfaces.
- From the first release: [beside CometBFT](cometbft.md), and [beside the first version](baseline.md).

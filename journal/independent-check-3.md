# The third independent check

A model that wrote none of the code played faults against five operators on real machines, under the crowd at 150,000 tx/s. It did so at 1a68b06, and again at 1ed1a0c.
**No run lost or moved a receipt, and `tidelab check` found no breach of promises 1 to 7.** The witness failed both runs that had an overload, on the order of a client's own transactions.
Each figure is from one run. Nothing here ran at 21 operators, or at 400,000 tx/s.

## The promises, and what checks them

| Promise | `tidelab check` | The witness |
|---|---|---|
| 1, 2: saved, and one sequence | Every position. Bodies from one operator each | Every position. Under the crowd, from one operator each |
| 3, 6, 7: fair order | Every position, by the signed stamps | A million positions by stamps, and pairs by its own sends |
| 4: ordered in 5 s | What f+1 lanes **listed** | What f+1 doors read and did not refuse |
| 5: no quorum | The second half of the blackout | Yes |
| 8: tilt | Races are counted, against no limit | No |
| Once; valid only | Yes | Yes |
| Final refusals; `answered`; `real-time`; `current`; advice | No | Yes |
| A stream's order; the Go client's order and outcomes | Slips are counted, and fail nothing | Yes, but see below |
| Recovery; an open door; quiet streams; the audit; upgrades | Catch-up is timed, against no limit | Only on a network that it starts itself |
| Doors: losing one loses nothing; clients move | With the lab's client | With the Go client |
| Epochs: old receipts verify, and the feed goes on | New keys | New keys |

Neither tool checks the TypeScript client, followers under faults, a change of members, addresses or parameters, the erasure of retired keys, pinning, reserved doors,
the removal of a door's key, or the 100 ms for which a lane waits on a door. Both take an operator's stamps on trust, so "received" is what its lane says.

`tidelab check` passes a run in which millions go unanswered, since what no lane listed is owed nothing. Read its table, and not just its verdict.

With `-genesis` the witness neither speaks the lab's TLS nor trades through the Go client. We patched a copy to do both, and switched on `answered`, `stream-order`, `client-order` and `client-outcomes`. That patch is not in the repository.
Those checks were written for a network with no liar and no overload, so they fail on exceptions that [the manual](../docs/clients.md#the-order-of-your-own-transactions) allows.

## The runs

| | |
|---|---|
| Operators | Five: Tokyo, Singapore, Frankfurt, Virginia (the leader) and Oregon. Each core had 8 AMD EPYC cores, and five doors of 3 cores each. |
| Network | The crowd's delays, 4 ms of jitter and 0.01% loss, added outside the machines. The MTU was 60,000. Clocks differed by up to 50 ms. |
| Load | `crowd.json` on those five sites, with 240 makers and 20,000 retail clients, from 26 generators of 3 or 4 cores. The first run had 17. |
| **Return**, 172 s | The leader loses power at 28 s for 10 s, is paused at 63 s for 4 s, and is cut from its peers at 82 s for 8 s. It is killed at 108 s and returns 6 s later on its disk of 29 s, and at 140 s and returns 4 s later on an empty one. |
| **Mixed**, 118 s | 225,000 tx/s from 20 to 32 s, with a door of every operator dead from 25 to 31 s. Frankfurt front-runs, reverses, censors, withholds and equivocates from 40 to 62 s. All keys change at 69 s. 5,000 clients connect from 76 to 84 s. All cores lose power at 88 s, for 8 s. |

Power cuts were real, and dropped unsynced writes. In Return one operator takes every fault, so that a slow return cannot put more than f out. The liar is another, since the checker asks a liar for no evidence.

| Run | Commit | Seed | Sent | Refused | Unanswered | p50; p99, ms | Generators late at p99, ms | `tidelab check` | Witness |
|---|---|---|---|---|---|---|---|---|---|
| Return | 1a68b06 | 2192329 | 25,267,728 | 1,101,359 | 5,168 | 956; infinite | 6,930 | Passed | Passed |
| Mixed | 1a68b06 | 369095 | 18,039,691 | 432,501 | 2,767,811 | 827; infinite | 135 | Passed | **Failed**: `client-order` 464, `client-outcomes` 695 |
| Return | 1ed1a0c | 135930 | 25,274,960 | 0 | 0 | 750; 1,077 | 10 | Passed | No verdict: we stopped it to save machine time |
| Mixed | 1ed1a0c | 369095 | 18,039,691 | 597,903 | 2,019,137 | 834; infinite | 203 | Passed | **Failed**: `client-order` 208, `client-outcomes` 743, `stream-order` 10 |

The first run's misses are our mistake: four generators' machines were out of packets. Beside them the witness had nothing refused, at a p99 of 1,187 ms.
In the third the Go client had a receipt for all 16,145 of its calls, in order and within 1.7 s. The one feed reader ended 2.9 million positions behind.

With no fault, at 1ed1a0c, p50 was 627 and 659 ms. p99 was 1,032 ms in Mixed, and 737 to 977 ms by the second in Return. The target of 600 ms is **missed**.

| Phase of Mixed, at 1ed1a0c | p50; p99, ms | Refused | Unanswered |
|---|---|---|---|
| 225,000 tx/s | 958; 2,032 | 0 | 0 |
| The same, with doors dead | 1,602; infinite | 7.7% | 0 |
| The 8 s after that | 1,118; 5,718 | 0 | 0 |
| Lies | 791; 1,139 | 0 | 0 |
| New keys | 829; 1,618 | 0 | 0 |
| The storm, up to the blackout | 731; infinite | 0 | 2.6%, probably those in flight as the power went |
| The blackout, and the 22 s after | Infinite | 11% | 44% |

The doors' machines were near their limit of packets in the burst, and generators were up to 408 ms late at p99 round it. The liar won none of 1,776 races.
Its lane was put out a second or so into its reversing, which blunted the later lies. Its fork was still noticed.

## Findings

### 1. An operator comes back under load, but only by a checkpoint

| Seconds until it stamps promptly again | 1a68b06 | 1ed1a0c |
|---|---|---|
| Power cut | 23.5, with two checkpoints | 11.3 |
| Pause | 8.8 | 10.0, with two |
| Cut off | 11.3 | 7.8 |
| Old disk | 10.3 | 22.0, with two |
| Empty disk | 9.5 | 14.5 |

All ten are within the target of 30 s. None caught up by fetching what it had missed, even after 4 s.
A checkpoint took 3 to 9 s to fetch, and peers keep frames for 6 s. So a join is a race, and three of ten lost it once. A slower link may lose it every time.

At 1a68b06 the returning operator took in 80 MB/s of lane traffic, about twice the bodies, and backfill took 45 MB/s while it trailed. Both were changed before 1ed1a0c, where its voter was mostly under 70% busy.
The machines differed between the two, so the table does not measure that change.

### 2. Most positions were in one batch

| Run | Positions | Largest batch | Inversions | Greatest lead overturned, ms |
|---|---|---|---|---|
| Return, 1a68b06 | 24.2 million | 20.6 million | 226,383 | 31 |
| Mixed, 1a68b06 | 15.1 million | 10.5 million | 201,306 | 570, after the blackout |
| Return, 1ed1a0c | 25.3 million | 14.7 million | 500,572 | 31 |
| Mixed, 1ed1a0c | 15.6 million | 8.3 million | 309,471 | 36 |

Promise 3 says nothing inside a batch. In Mixed the largest began with the burst, before any fault. With dead doors the valve's floor reached 143 to 205 ms with nobody lying.
An inversion here is against all four operators that were not faulty. Promise 6 held, so the fifth lane disputed each: an operator that is merely returning tilts the order as a liar would.
Late generators and full tunnels stagger honest sends, which probably makes the cycles. We did not separate that from the small number of operators. An earlier run at 21, with no fault or burst, had every transaction in a batch by itself. Open.

### 3. A client's own order does not survive an overload, or one liar

At 1ed1a0c, 833,000 of the crowd's transactions passed an earlier one of their client round the doors' death, and 1.2 million after the blackout. Return had 4,660 in all.
The Go client, at 100 tx/s, had 69 slips and 28 refusals while the doors were dead. The manual allows these, and a client cannot see them happen. Open.

While the liar reversed its reports, ten pairs that four honest operators had read in order from one stream came out the other way round. clients.md allows that too. The row for `stream-order` in promises.md did not.

### 4. After a blackout the network thrashes for 14 to 16 s

The cores started in 1.9 to 3.5 s, and were in step 4 s after their restart. Clients then sent their whole backlog, and it reached the operators at different times.
So a core listed up to nearly all of it by relay, wanted up to 84,000 runs a second, and changed leader again and again. Receipts swung between 7,000 and 290,000 a second.
The Go client was refused until 18 to 20 s after the restart. Promise 4 held for what was listed. Open.

### 5. One of the lab's makers never recovered

At 1a68b06 a maker of 12,700 tx/s had almost no answer from the doors' death to the end, 90 s later. `lab/crowd` sends its whole backlog at once, and drops a connection that has 16 MiB waiting. Package `client` paces it.
That is a reading and not a proof: it did not happen on loopback, or in the second run. We left the lab as it was, so that both runs had one workload.

## The witness on one machine

Each run had `-rate 100`. The machine was shared.

| Run | Commit | Seed | Load average | Verdict |
|---|---|---|---|---|
| `-n 5,9` | 11c4b34 | 2685803829 | 200 to 630 | **Failed**: `bounded-time`, `progress`, `open-door`, `client-order` and `client-outcomes`. The rest held. |
| `-n 5 -old`, from 87afc58 | 11c4b34 | 1588371629 | 225 and more | **Failed** on time, recovery and the old clients. The machine was out of memory, and stood still for minutes. |
| `-plant all` | 11c4b34 | 128720460 | 140 to 205 | Passed: all five were noticed. |
| `-n 5 -old` | 1ed1a0c | 1588371629 | 45 | Passed. |
| `-n 5,9` | 1ed1a0c | 2685803829 | | No verdict: we stopped it after a minute, to leave the machine to other tests. |

## The changed tests

We read every test that changed between d65f36f and 1ed1a0c. No checker was loosened. These are weaker:

| Test | How |
|---|---|
| `TestAWithheldBodyHoldsUpOnlyItsOwnLaneAndNotForLong` | It allows 1.83 s, not 600 ms, as the new rule of relays does. |
| The simulator's stories of broken frames | Frames go past the doors, on a map set by hand. They no longer show that clients can cause it. |
| `TestACrowdSharesNoFrameAndNoConnection` | It no longer checks the value of `frames_per_s`. |
| `TestMonitoringNamesOnlyWhatANodeServes` | A metric needs a help text, and no longer a line in the manual. |
| The tests of package `lane` | The own lane is always synced. Only the simulator has it otherwise. |
| `TestLargeScenariosKeepTheirOutput` | The third edition's digests are the new code's own output. The old rule's are kept. |

## Spent

95 core-hours: 47.4 at 1a68b06, and 47.7 at 1ed1a0c. Checking a run takes about as long as playing it.

# An independent check of the promises

## The problem

The product, its client and `tidelab`'s checker all verify through package `protocol`, so one mistake there would pass everywhere. `test/witness` was
written from the docs, without reading `internal/lab/check`. Product code was read to use `internal/history` and the command line, to explain failures, and to plant the mutants below.

## Choices

| Question | Chosen | Passed over, and why |
|---|---|---|
| Sending | Its own streams and verifier | Package `client` retries, fails over and drops false proofs, which hides what an operator said. |
| Knowing that an operator has a transaction | A refused transaction after each frame, as a barrier | The operator's stamps, which are what is being judged. |
| Fairness from reports | Every pair, for any f lanes, through a tree of minima | Sampled pairs, or only the lanes declared honest. |
| Cut-offs | A genesis for each operator that names relays | A seam in the node, which would not be the real binary. |

Only the chosen forms were built. The limits (5 s for a receipt, 10 s after an outage, 30 s to be ready, 3 s of staleness) were set before the first run and never changed.

## What it found

All on a shared 32-core machine, at load averages of 40 to 160.

| No. | Finding | Commit, n, seed | Outcome |
|---|---|---|---|
| 1 | `tidewater audit` failed once operators had different holes in their reports. | 702b4ff, 5, 3530895515; later in three more seeds | Fixed in 2c84e5a. |
| 2 | An operator that had recovered from damage met the same record at its next start, and was stale again. With one lost disk, the network halted for good. | 702b4ff, 5, 4123114268 | It is now not ready until it is past the damage. More than n-q stale disks still halt a network, and the docs say so. |
| 3 | Replacing disks one at a time, each after all were ready, lost 177,836 of 248,529 positions. `status` still said ready. | d756187, 5, 981484780 | Fixed in ea6d49c: ready means that the history is whole. |
| 4 | `verify` accepted `"position": 99, "POSITION": 0`, which other JSON readers take as 99. | d756187, by a separate probe | Fixed in a611f67. |
| 5 | Damaged reports were logged only as information, and cut every export short. | 66923eb, 5, 2476176214 | Fixed in 2c84e5a. They remain a hole. |
| 6 | As it caught up, an operator said `not_found` for a receipted transaction, and that it was ready with no positions. | 288102e, 5 and 9, 3789103010 | Fixed in 614ab28. |

Finding 3 came from reading the runbook. The seeded schedule could not have met it, since its history is fetched in an instant. It and finding 2 are now in the default run.
Finding 6 was a race that showed in one default run of five, so two passes after the fix are weak evidence.

No run of the real product showed a false proof, a moved or repeated position, a breach of promise 3, 6 or 7, or a receipt without a quorum.

| Passing runs | Commit | Seed | Load |
|---|---|---|---|
| Default: n = 5, n = 9 and `replace-every-disk` | 614ab28 | 3849819877, and 3789103010 after its fix | 60 to 85 |
| n = 21: the fifteen faults of that time; six with `relapse` | d756187; 288102e | 3998186625; 2432027903 | 124; 89 |
| Beside the cartel workload at n = 9 and 3,000 tx/s, with two liars leading | d756187 | 3817660631 | 112 |
| Beside `workloads/liars.json` | 66923eb; 614ab28 | 2932445743; 3401822396 | 105; 42 |
| Beside the hostile workload at n = 9 and 3,000 tx/s | 66923eb | 2120747111 | 127 |
| Joining a run of 60,000 tx/s late, at n = 5: 2.4 million positions | 66923eb | 1447358788 | 129 |

In those runs a killed process loses nothing that it wrote, so a missing sync would pass. It also [watched real power cuts](fault-runs-on-real-machines.md) at 150,000 tx/s.

## After the first release

The witness gained a rolling upgrade, the first release's client programs, links on which copies overtake originals, and a check that the door reopens.
A named window now excuses a split that it cannot see, where the bound had been raised for the whole run. Every run passed at its first try, on 16 cores.

| Runs | Product at | Seeds |
|---|---|---|
| Default; n = 21; `-plant all` | 01b6210 | 3622307610; 3811330429; 836864535 |
| Upgrade from 06ef611: three faults at n = 5; every fault at n = 5 and 9 | 01b6210 | 281316856; 716286920 |
| With `-recovery 5s`: default; upgrade | 194825f | 896858742, 3733047399; 1272833721, 2276187811 |
| Beside `faults.json` at a hundredth of its rate, with 5 s throughout; beside `flood-references.json` | 01b6210 | 163371259; 2416021857 |
| `tidelab` alone on the outage, hostile, cartel and skew workloads, at a hundredth of the rate and half the time | 01b6210 | 497128206, 382307661, 28987347, 849595089 |

None of these overloads the door, and no upgrade was played under a flood.

A review of the tests found one gap. The model in `internal/admit` now tells each operator its queueing exactly. Without that signal, today's controller fails two tests that
the first release's passed. At three times capacity it orders 75% of capacity at the onset and refuses 30% of light senders once it holds, and with a lumpy feed the lag reaches 6.6 s.
So a bottleneck that no operator's queues show is handled worse than it was. That is not fixed.

## After advice

The witness gained `advice`, `no-advice` and `answered`. All runs were on 8 cores of the shared machine, at load averages of 20 to 72.

| Runs | Product at | Seeds | Result |
|---|---|---|---|
| Default | e0c8ec1; bbbc211 | 3307440264 (before the new checks), 2244615736, 2525273190, 295116360; 4135865813 | Passed |
| Upgrade from 1c63d9e | e0c8ec1 | 2194819834 | Broke `edition`, which was [wrong](#where-the-witness-was-wrong) |
| The same, with that check replaced | e0c8ec1 | 1864277783, 3692626503 | Passed |
| `-plant all` | e0c8ec1 | 1463309578 | All three noticed |
| Beside twice what five capped disks carry, with 11,307 plain transactions sent under advice | e0c8ec1 | 3756299280 | Passed, and none went unanswered |

Only the last met any advice, and no upgrade was played under a flood. A review of e0c8ec1 found three things, by the model in `internal/admit`:

| Finding | In the model | On five processes, one run each |
|---|---|---|
| Advice outlasts its cause while queues that load does not cause are 80 to 150 ms. | At 125 and 140 ms, 45% is still held back a minute after the capacity rose fivefold. | With disks at 40 operations a second, refusals went on for 38 s, against 10 s for 1c63d9e. |
| After a surge, a sender that ignores advice and about fills the capacity keeps the advice low. | At 1.00 to 1.05 times the capacity it gets 88 to 96% through, and the others 8 to 17%. | Advice stayed under 60 for 20 s, while that sender's accounts got about 345 each. |
| Giving each sender its own frames (5d35e10) removed the model's only case of large mixed frames. | With those, at three times the capacity, 53% was disputed and the lag was 3.06 s for one seed of eight: the test's own. Before frames were shed whole, at most 8% and 1 s. | Not tried. |

## After hang-ups, floods and brief holds

A review of c1cb459 to eb0f090 found one defect and one gap in the tests, and left two costs as they are.

| Finding | Evidence | Outcome |
|---|---|---|
| Forgeries were charged to the peer that supplied them, which may only be the nearest. A liar could so get an honest lane muted at an operator. Since a flooding leader is blamed, f liars could then depose it. | `TestAPeerThatOnlyHandsOnForgeriesIsNotChargedForThem`, on one replica | Fixed: a lane that lists them is charged. |
| No test showed that a new connection clears a hang-up. | The tests of hang-ups passed with that line removed. | A test was added. |
| A liar who waits out the 2 s can stall voters about every 2 s, against every 5 s before. With one slow honest voter, f liars can keep an honest lane's hold at 16 s. | Read, not played | Not changed. |
| A client that sends the leader alone more than it can hand on [may depose it](cheap-refusals.md#keeping-a-muted-lane-out). | Read, not played | Not changed. |

No existing test lost an assertion. The simulator's demands are the same, but half of its ends now hear of a dropped link, so it meets a dead leader's silence less often.
The tests of `internal/consensus` still play that. No test covers the path from a socket to agreement; on nine real operators, a new view opened 128 ms after the leader was killed.

Every run passed at its first try, on 12 cores of the shared machine at load averages of 32 to 70.

| Runs | Seeds before the fix | With it |
|---|---|---|
| Default | 3248489966 | 941777510 |
| Upgrade from 1c63d9e | 1945039537 | 4198522735 |
| `-plant all`: all three noticed | | 1575833510 |
| The simulator | | 1 to 1000 |
| `flood-forgeries.json` with `--liars-lead`: p99 662 ms, nothing refused | | 1 |

A later review of e900497 and 2ddc124 found no defect, and two gaps in the tests. Nothing showed that a hang-up needs both the urgent and the lane connection to end:
`internal/sim/hangup_test.go` now fails if one is enough, or if both are not. The test of huge pages caught the old clearing in 13 runs of 30, and now does in 29.
On 2ddc124 the default run (seed 2904995624) and the upgrade from 1c63d9e (seed 2725061997) passed at their first try, on 12 cores at load averages of 40 to 53.

A review of 4e7e728 found no defect: only an operator's own signatures bench it, and in 84 simulated changes of leader with 0 to 20 operators knowing of a fork, output paused for at most 597 ms, against 466 ms with none.
On it the default run (seed 226701503) and the upgrade from 1c63d9e (seed 1109352742) passed at their first try, on 12 cores at load averages of 44 to 54. Neither forks a lane, and the commit's test uses a stand-in for the evidence.

A review of e5738be found one defect, [since cured](reopening-the-door.md): the narrow room of a reopened door can start advice at ordinary load. In the model of `internal/admit`, after a 2 s outage at 27% of capacity, clients held back until 3.5 s after the reopening and advice lasted 5 s, against none before. It ended in all 60 modelled cases, at worst after about 10 s.
On 0f27ef5 the default run (seed 686873811) and the upgrade from 1c63d9e (seed 1846437932) passed at their first try, on 12 cores at load averages of about 40 to 50. Their load is too light to meet that defect.

## The final code

Every run on ec8711d passed, one at a time on 32 cores. Those of 21 operators met load averages of 50 to 69, and the others 7 to 45.

| Run | Seed | Result |
|---|---|---|
| Default; upgrade from 1c63d9e | 3954249623; 3246498380 | Every check held. |
| `-plant all` | 1390583304 | All three noticed. |
| The outage workload, with `--rate-scale 0.02 --tick 8ms` | 1799013537 | 30,605 of 760,283 refused, all in the phases of the split and the blackout. None unanswered. |
| The hostile workload, likewise | 475922657 | p99 494 ms, none refused. A first start beside the outage run was stopped at 46 s to free the machine, with nothing refused or unanswered. |
| `flood-references.json` | 862221680 | p99 418 ms, none refused. |
| `reopening.json`, with `--tick 8ms --sessions 7 --rate-scale 0.5` | 738955584 | Of 3.7 million, 186,742 refused and 17,229 unanswered. |

The unanswered were sent from 28 s to 32 s, in the blackout or just after. None was ordered, and the checker found no breach of promise 4 among them. All reached at least three operators' sockets, so why they
ended with no refusal is open. The likely cause is that the client ignores refusals of a second copy once the first may have been admitted. Of the refused, 8,012 were ordered after all, which is why a refusal is not final.
At a fiftieth of its rate the hostile workload overloads nothing. No run had real links, 21 operators at full load, a crowd or an upgrade under a flood.

A review of bc7aa02, a4cf07b, 1310d18, 3403f66 and a44e325 found no defect. Their tests caught 11 of 12 mutants. The other only lets one read take more than 32 KiB of a buffer that is already held.

- Fewer pings give a liar nothing new: it could always freeze its round trip by not answering one. A dead link still ends after 5 s of silence. A crowded node's longer round trip is learnt up to eight times more slowly.
- The door checks a connection's first 17 signatures, where a comment and two earlier entries said 8. No page of the manual gives a number.

## That it can fail

`-plant all` breaks three promises on real operators, and `go test ./test/witness` spoils a real record in 21 ways. Four faults were also planted in a scratch copy of the sealer:

| Mutant | Broke |
|---|---|
| Reverses each block | `batch-order`, `undisputed`, `ahead-everywhere`, `pairs`, `audit` |
| Keeps second signatures | `once`, `saved`, `lookups` |
| Keeps bad signatures | `valid-only`, `final-refusals`, `audit` |
| Drops one ID in 512 | `bounded-time` |

`tidewater audit` passed the second and the fourth, because it was built from the same mutant.
A later mutant advised every stream all the time, and dropped one forwarded frame in eight. It broke `advice`, `no-advice` and `answered`, and nothing else (seed 4176473607).

## Where the witness was wrong

- `bounded-time` skipped a frame that was read later than the bound. A spoiled record showed it. Such a frame is now timed from its last reading.
- `progress` counted no case in a short run, which failed the first trial. It now counts every moment that was served in time. What breaks it did not change.
- The first watch (seed 3199840052) failed because it was started late, and `tidelab` had stopped its operators before the feed was read. The workload got a longer tail.
- `edition` took every old release for the first, so it failed an upgrade from 1c63d9e, whose lanes start in the new edition. Such lanes must now only stay there.
- The second mutant first passed, because the edit had not applied.
- A signature with its last byte set to zero was accepted. That byte had been zero already.

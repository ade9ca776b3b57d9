# The second independent check

Doors, admission, the fetcher, copies and committees were all rebuilt or new since 87afc58. A model that wrote none of them
extended `lab/witness`, ran it and `tidelab`, and read the tests that had been replaced.
Until [the last runs](#the-last-runs), every run shared 12 cores with other work, at a load average of 45 to 320. So the runs say much about safety and little about time.

## What the witness gained

| Choice | Why |
|---|---|
| Two doors for each operator. At odd operators one is in the core's process. | One run covers both kinds, and the merge of the two. Pairs cross doors in both directions. |
| A paused or cut-off door excuses only its own operator, for the frames that it held. `answered` is excused only if the stream ends. | To call a door's fault an outage would have excused everything. |
| A flood excuses nothing. It comes from 127.0.0.2. | Budgets go by address, so from 127.0.0.1 the witness would have flooded itself. |
| One trader uses the product's Go client. | Own order across reconnections is the client's promise, and a raw stream cannot show it. |
| `-old` stops all, by SIGTERM and by SIGKILL under load. A follower of the old release runs through it. An old disk is then one that the old release wrote. | The rolling upgrade is no longer supported. `edition` went with it. |

Each new check has a spoiled record in `witness_test.go` that it must notice. `late-doors` and `swallowing-doors` are planted on real processes.

## Findings

| Finding | State |
|---|---|
| After its core's key was rotated, a door whose link lived on answered every HTTP call with `behind`, health checks too, for up to a minute. Only the link asked for handovers, and not the connection for calls. Doors and rotation each passed alone. | Fixed, with a test. |
| `lab/check` skipped promise 5 for an outage if the workload also had a door's fault of the same kind at the same operators. | Fixed, with a test. |
| The runbook still described a rolling upgrade. | Rewritten. |
| An honest peer was once logged for "malformed reports", 3 s after a rotation had closed its connections. Pieces of a copy carry no offset, so a lost one probably spliced it. The retry worked. | Open. |
| The warning about the congestion controller also appears for a connection that is merely closed. | Open. |

## Own order

`tidelab` had counted transactions ahead of an earlier one of their own client, and nobody knew why. We logged every refusal that the clients got,
and for each such pair looked at the lanes that had the later one first.

| Run | Inversions | A lane that disputed had refused the earlier with `busy` |
|---|---|---|
| `mishaps.json` | 2,686 | All |
| `doors.json` at 0.15 of its rate | 23 | All |
| `crowd-5.json` with faults, at 0.1 | 218 | 217 |

The last one was two parts of a frame that three operators relayed from their peers after a power cut. Both causes are exceptions that docs/clients.md names.
But it read as if most operators had to refuse, and **one is enough**: four lanes of five had some pairs in order, and the fifth listed the earlier 200 ms late, by relay.
The page now says so. A client cannot see this happen, so `client-order` only counts slips round an outage, where there were 5 to 165 in a run.

The cure would be for a door that refuses a frame to go on refusing that stream until the client has heard. That costs goodput in an overload, and we did not build it.

## A wrong guess in the witness

It took a refusal for its frame's only within 500 ms of the barrier's answer. But a separate door answers the barrier itself, and on starved cores the
core's `behind` or `busy` came up to 0.9 s later. Three runs broke `answered` or `bounded-time` just after all were killed, and we first suspected that a seam had lost them.
The stored reports of the first had them in no lane, and the next run, which logged late refusals, showed those.
A refusal is now told by its door and code. That is also stricter, since a refusal at the other door used to count.

With that, 15 faults at n = 5 broke only `client-outcomes`: 38 transactions were refused as `busy` while starved operators took 15 s to be ready after one old disk.

One breach is **not explained**. With no fault, at a load average of 120, two operators' doors read a transaction that had under 300 ms to live, and it ended with `expired` 1.8 s later.
A separate door that is held up gets a later stamp, which would do that, but the witness cannot see it. The check stays as it is. The record that the tests spoil is
made with no separate doors, as before, so that it does not depend on this.

## Promise 4 after a blackout

With all five killed for 1 s, `tidelab` broke the 5 s in three runs and kept it in three. In the one whose logs we read in full, opening the archive of 53,000 positions took 1 to 2 s,
work queued for up to 1.3 s, and the replicas were at most 7% busy. The same file passed when its generator was 4.5 ms late at p99, and not 42 ms. Even then the feed was silent for 4 s.

## The replaced tests

| Tests | Against those of 87afc58 |
|---|---|
| Copies, in `peer` and `replica` | Stricter on order and on delivering once, over real connections. The cases on signatures are kept. Nothing sends a hostile copy, beyond fuzzing its header. |
| The simulator's test of "back" | Stricter: the desk must serve too. Its last probes are sent again only after `busy`, and only with a cramped window. |
| The witness on Advice | It lost only "was asked for", with the rule itself. Streams that did not ask are now judged on the rest. |
| `lab/check` on doors | Right, but for the hole above. |
| Admission | Broader, but **looser** in five places. With clients that heed advice the door may refuse a twelfth, where it might refuse none. Loads of 5 and 8 times the capacity are gone. The lag after retries may be 1.5 s, not 1 s. The lane's room is not asserted with clients that heed. The case of one sender that fills the network has no successor. |

## The last runs

Another model, which also wrote none of the code, had 20 cores to itself. These are all of its runs. Each witness run had `-rate 100` and a fresh seed.
**The full deck has passed at n = 9, twice, and never at n = 5.** At n = 5 only own order broke.

| Run | Commit | Cores | Verdict |
|---|---|---|---|
| `witness -n 5,9`, seed 2387997254 | 60cf5ea | 12 | n = 9 passed. n = 5 **failed**: `client-order`, 3 of 11,125. Cause 2. |
| `witness -n 5 -old`, seed 2212245755 | 60cf5ea | 4 | By SIGKILL it passed. By SIGTERM it **failed**: `stream-order`, 1 of 1,060. Cause 1. |
| `witness -plant all`, seed 2185735261 | 60cf5ea | 4 | **Failed**: four of five were noticed. We gave five networks too few cores, so that of `leaky-split` was never ready and its fault was not played. |
| `mishaps.json` | 60cf5ea | 4 | Passed. p99 270 ms, and 98 of 62,826 refused, all in the blackout. |
| `doors.json` at 0.15 of the rate and 0.2 of the clients | 60cf5ea | 4 | Every promise held. p99 2,621 ms **missed** its limit of 1 s. |
| 21 operators: five die, a split of 10 s, a blackout of 5 s; 1,500 tx/s and 4,000 | 6f7f3c8 | 20 | Passed. p99 588 ms, and 13,430 of 379,022 refused, all round the two losses of quorum. |
| `witness -n 5 -old`, seed 2372492690 | 89800ad | 6 | Both passed. |
| `witness -plant all`, seed 1083201970 | 89800ad | 14 | Passed: all five were noticed. |
| `mishaps.json` | 4c1c45d | 8 | Passed. p99 271 ms, and 41 refused. |
| `doors.json`, scaled as before | 4c1c45d | 12 | Every promise held. p99 2,367 ms **missed** again, with the generator only 9 ms late. It is 2.4 s while doors are paused, 3.4 s while they are cut off, and 503 ms afterwards. |
| `witness -n 5,9`, seed 2241302481 | 4c1c45d | 20 | n = 9 passed. n = 5 **failed**: `client-order`, 5 of 12,380. Cause 3. |

### Three ways in which a relay lost a client's order

For each we started a copy of the failed network's data, and read every lane's stamps round the breach with `tidewater audit --explain`.

| No. | What the lanes showed | Cause | State |
|---|---|---|---|
| 1 | Two operators that had just started listed the same frames in the same odd order: 0, 1, 3, 7, 8, 4, 9 and so on. | That is the walk of a binary heap. The fetcher broke ties by its heap's shape, and the answers were relayed as they came. A unit test gave that very order. | Fixed in 8ac513b. |
| 2 | With doors cut off, the client reached one operator. A second relayed in order. The other three then relayed the later call first. | A run at the head of one lane's line was left out of the next lane's, so there it held nothing back while it awaited its body. We inferred this from the stamps, and a unit test showed the fault. | Fixed in 89800ad. |
| 3 | With a door paused at each, four operators stamped five calls 80 to 90 ms **before they were sent**. | See below. | **Open.** |

Our first guess for 1 was the sweep, which starts at a place that moves on. No checkpoint fell in that moment. But the sweep does rotate what it lists, and could reorder a pair.

**Cause 3.** While a door hangs, the merge holds the other doors' frames for 100 ms, and the replica's clock is the merge's horizon. Frames keep their true stamps.
A relay is stamped by that clock, and so goes ahead of all that the operator has read in the last 100 ms. One operator had just restarted, and had no hung door to wait for.
It missed the earlier call and listed the later ones at once, and the other four relayed those ahead of the earlier, which they were still holding.

A liar could do the same on purpose whenever honest operators' doors hang, for the second until such a door leaves the list. It would gain up to 100 ms.
That weakens promise 7 as a client sees it, and the checks on the reports cannot notice, since they believe the stamps.
The cure is to relay a run only once the horizon has passed the true time at which it was heard of. The lister's own stamp will not do, since a liar chooses it.
That touches every relay, and there was no time left to measure it.

### A reading of the last changes

| Finding | State |
|---|---|
| A turn that had used up its allowance searched a segment that the Find stage was writing to. This data race could have crashed an operator that was catching up. | Fixed in 368bef8, with a test. |
| A node that trailed fined nobody, even for a false segment, so a liar could keep it busy. | Fixed in 4c1c45d, with a test. Segments that only wait or overflow still go unfined while it trails, within the inbox's limits. |
| `skipTo` in the desk. | Nothing found. |
| The stories of broken frames send 150 frames, not 90. | The assertions are the same. At 90 one fails before its lane is put out, and at 100 both pass. A unit test holds the allowance. |
| `TestABacklogOfSegmentsIsSpreadOverTurns` runs the Find stage first. | As strict: four segments, and then eight. |
| The witness tells a refusal by its door and code. | Stricter on the other door. **Looser** in time: `behind` or `busy` from the frame's own door now excuses it however late it comes, so nothing bounds the wait for a refusal. |

## Relays stamped early

A relay now waits until the lane's clock is within 15 ms of the true time at which it was heard. With no allowance every relay would wait a turn or two, since doors always trail a little,
and later lanes would no longer find the run listed. The cost of either under full load is not measured.

At 8e890fb the full deck then passed at n = 5 and 9, twice: with a fresh seed, 3525211450, and with the one that had failed, 2241302481. The fix's author started these two runs.

## A hundred thousand seeds

`tidelab sim` ran seeds 1,000,000 to 1,099,999, the last 15,000 with `--seams`. At f178fdb nine failed, and at 8e890fb three. Five left a client unanswered [after a join](the-crowd-on-real-machines.md).
A sixth, 1072603, passes since that fix, though its cause was not traced. No seed lost or moved a receipt, or broke the order.

The three that are left each have five operators, and miss the 5 s of promise 4 after the storm. [Their causes](three-seeds.md) were found and fixed later.

| Seed | What the trace shows |
|---|---|
| 1004905 | A liar, and every clock an hour wrong for a second. Views change, and no block is certified. |
| 1007815 | An operator on an old disk forks its own lane, and its peers do not take the new one in time. |
| 1080181 | A liar, and one honest operator that does not vote in the views that follow. |

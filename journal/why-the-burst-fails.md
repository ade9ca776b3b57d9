# Why the burst fails

> **Partly replaced** by [Where the time goes](where-the-time-goes.md). These figures are of the admission that 0.7.0 replaced.

A step from 150,000 to 400,000 tx/s is partly refused, half refused with five dead, and trouble outlasts its cause. This entry traces that, and changes nothing. It replaces [the figures of 0.5.0](figures-of-0-5-0.md) as the account of the burst.

In short:

1. **The voter fills on the slowest machines.** Three to six of 21 then trail, and do not come back while the burst lasts.
2. **The window turns a stall of half a second into a refusal of nearly everything.** The governor is seldom the first to cut.
3. **Retries keep the cut in place** while five are dead. Clients that use a relay do not.
4. **A new network stalls on memory that its machines have never touched,** and the window has no history to excuse that.

## Method

Commit 2f82b6de has the gauges and the switches, which the environment variable `X` turns on. The next commit removes them. `tidelab trace` shows the gauges.

One machine gives each of 21 operators one core. It left three questions, which were written here before any machine was borrowed. Why do operators fall behind beside idle cores? What keeps the rate down after an outage? Why does a new network refuse a light load?

So most runs had 21 operators and 12 generators, each on 8 virtual Zen 5 cores, as in [the manual](../docs/performance.md#twenty-one-operators). They played `workloads/step.json` and `aftermath.json`, unchecked. That took 177 core-hours, with the manual's runs.

**Each row is one run unless it lists more.** Equal runs differ by ten points, so only large differences count. The machines stayed the same, and grew warmer. A share is of calls offered, with those held back as misses. Two runs are left out: in one an operator was still touching memory at the start, and in the other the machines were given different starts.

## Why operators first fall behind

| Switches | Step ordered | Operators that trailed | Their voters' busy share | The others' | Seconds with a cut |
|---|---|---|---|---|---|
| None | 68%, 79% | 4 | 77 to 91% | 46 to 77% | 12 |
| `nostraggler` | 90% | 5 | 83 to 97% | 57 to 87% | 3 |
| `early`: the heap is touched before the start | 84%, 92% | 6, 4 | 85 to 96% | 44 to 77% | 7, 4 |
| `early`, and no collections | 96% | 4 | 87 to 96% | 43 to 85% | 2 |
| `early`, 68 blocks in a stage and not 8, the voter on its own thread at nice −15 | 94% | 4 | 81 to 87% | 40 to 70% | 2 |
| `early`, 68 blocks, no `Straggler`, no governor | 96% | 3 | 87 to 97% | 44 to 82% | 1 |

The first row's other columns are of its first run.

**Machines differ by a factor of two, and the voter has no room for that.** At 150,000, the voters of those that later trailed were busy for a median of 41 to 64% of the time, and the others' for 30 to 39%. The step doubles that. Operators 0 and 17 each trailed in six of seven runs, and 5 in five. The host stole at most a fifth of a core from 17, so stolen time does not show a slow machine.

**A profile hides this, since the voter waits for half of its busy time.** On three operators that trailed it used 48% of a core, while its passes took about 90% of the time. In execution traces of three, the runtime had it running for 75 to 88%, waiting for a turn for 10 to 20%, and on the program's locks for under 4%. The rest of the gap is below the runtime: an operator's threads waited 3 s a second for a core, beside 1 to 2 idle ones. The voter also held up others on the heap's lock, for about 1 s in 16. Raising its priority cut the median busy share by a tenth, and saved no operator.

**A collection or the step itself starts the fall.** Operators allocate alike, so they collect together: all 21 did within 4 s in one run. Doors then held the clock back by 0.1 to 0.5 s, and that was the run's only cut. With no collections the only cuts were in the first 5 s of the step. But four trailed all the same.

**Once an operator trails, its voter gets no relief.** One went from listing 112,000 units a second to none within 6 s, and its voter stayed full. It first refuses as `busy`, since its gate turns chains away while it trails, and then as `behind`. Half of the voter's time still goes to taking in and logging the frames that it refuses, and a fifth or more to storing segments and retrying those that wait. Its longest passes take 0.1 to 0.5 s. The oldest final block is mostly waiting for its seal to come back through such a pass, or yielding to the doors, though the seal is under half busy. It seldom lacks bodies.

No switch removed this cause, since none makes the voter cheaper. Less load does: at 110,000 the same machines' voters were 19 to 40% busy, and none trailed. A slower machine brings it on: on one machine, two of three operators at half speed fell 7 and 9 s behind, and listed under a tenth of the others' rate on as much processor time.

### From a stall to a refusal

Up to f operators may trail for nothing. The damage comes from `backlog.Window`, whose limit has two cliffs.

- **`Straggler`.** The sixth slowest acknowledges 120 ms later than the median. The limit then drops at once, in one run from 1,656,000 to 153,000, at a lag of only 0.9 s.
- **`wary`.** One entry waits 0.4 s longer than usual. The limit then loses its floor of ten million for 12 s, and follows a rate that the stall has just lowered.

In that run the bound went to its least, 1,000 a second, while the governor still allowed 2,800,000. The level fell to 0.01, and the cutback rose to 98%. Operators refused different frames, so in the next half second each relayed 47,000 units a second, which is more work for the voter. With the governor and `Straggler` both off, `wary` alone still cut by 98%.

### With five dead

| The step, with five dead | As it is | Without `growth` |
|---|---|---|
| Five operators of one core, at 88,000, five runs each | 56, 72, 83, 90, 91% | 63, 99, 100, 100, 100% |
| 21 of one core, at 44,000 | 82, 91% | 95% |
| 21 of 8 cores, at 400,000 | 37, 46, 48, 49% | **49%**, without `Straggler` too |

The last row's first four are the manual's runs, two of them of 0.6.0. **Deleting `growth` cures the small network and not the real one.** With five dead the quorum needs the slowest machine. Its voter reached 98% within 2 s of the step, the lag passed 1.5 s, and the network then swung between 33,000 and 344,000. The median voter was half idle.

## The aftermath

The guess was a loop: refusals cause relays, relays cause lag, and the governor takes lag for a queue. These are shares of 150,000, after five die in a burst.

| Clients | Switches | 3 to 9 s after the burst | The next 8 s, as the five return | 3 to 17 s after a blackout |
|---|---|---|---|---|
| 30% retry, 5% use a relay | None | 46% | 68% | 74% |
| Retry only | None | 55% | 66% | 79% |
| Relay only | None | **100%** | 97% | 97% |
| Neither | None | **100%** | 100% | 96% |
| Both | No `growth`, no `Straggler` | 64% | 94% | 78% |
| Both | No admission | 40% | 16% | 90% |

**There is a loop, but it runs through the window, and retries feed it.** In the first row each operator refused about 15,000 calls a second, and a third of what it listed was relayed. `Straggler` never lapsed, so the limit stayed near 160,000, and the cutback kept returning to 98%. Each time it lifted, the retries of what had been held back came at once, and filled the window again. The median operator used under 3 cores.

The governor saw a queue of only 0.05 s, and mostly allowed more than was offered. On one machine, making it ignore lag changed nothing clearly. Usual rates do vanish in a blackout, from 150,000 to under 20,000, and take 10 s to return. But the rate was back 10 s after the restart in each of these runs, so the 25 s that was seen once before was not reproduced.

The worst generator ran 0.4 to 0.7 s late at p99 in the rows with retries, and 2.4 s in the last. That is a cost of retries on shared sessions, and may make those rows worse than they should be.

One thing is not traced. When five operators return, over 1% of calls wait about 5 s, though all are ordered. That happens on one machine too.

## A new network

At 150,000 from the first second, 8 of 14 runs held back 3 to 31% of the first seconds' calls. They were the first eight, so they had the coldest machines. **All five runs with `early` held back none,** at a p99 of 634 to 673 ms, though all came between those eight. They also waited 14 to 20 s longer before the start.

A page that the host has never backed took 3.4 s a GiB to touch, and up to 19 ms for one huge page. A used one took 0.04 s a GiB. In its first half second an operator spent 2.2 to 2.5 cores in the kernel, against 0.4 to 0.7 with `early`. Its doors held the clock back by 0.2 s, unequally, so peers saw a `Straggler`. Nothing was final yet, so the limit became 2,500. Without `Straggler`, 5% were still held back.

`tune.keepRoom` then takes 0.9 of a core for over 30 s, and so through the burst.

## Solo, with each client on its own connection

The only quiet machine to hand was a Zen 3 of 32 cores, without IFMA. The step lasted 12 s.

| Cores | The machine's memory | Ordered of 400,000 |
|---|---|---|
| 8 | Never touched | 34, 34, 44% |
| 8 | Touched before | 70, 71, 72, 72, 76, 87, 90, 99% |
| 8, with a `memory` of 8.5 GiB | Touched before | 81% |
| 12 | Touched before | **All, twice,** at a p99 of 798 and 847 ms |

There the load needs 11 cores, of which the doors take 7.7, and the 8 were full. In a door's profile, signatures took 39% and the collector 21%. The generator was under 40 ms late. Cold memory costs a further core just as the step comes.

The cut then overshoots. In the cold runs it stayed at 98% for 6 s, while the lag was back to 0.5 s and as few as 6,000 calls a second were ordered. The doors used 5.9 cores meanwhile, which is more than at the full load. What they spent that on is not traced.

**The failure with IFMA is not confirmed.** It was seen at 5.9 to 6.6 cores. Cold memory and the same cliffs would explain it, as would `solo`'s default of 4 cores for the doors and 4 for the core.

## The lab's own part

| The generator, in cores for each 100,000 tx/s, on Zen 3 | Before | After |
|---|---|---|
| `solo`, the crowd's step to 400,000 | 2.72 to 2.73 | 2.44 to 2.49 |
| `solo`, 1,000,000 with advice ignored, on 16 cores | 1.56, and 4.1 s late | 1.29, and 2.9 s late |
| 21 operators, merged sessions, a step to 60,000 | 7.3 to 7.6 | 7.0 to 7.1 |

The gain comes from fewer processes, each of which works out the whole schedule, and from building a merged write once. **It does not keep time at 1,000,000 on 16 such cores,** and the second row leaves out what it did after the phase's end. The profile is flat. A call costs about 7 µs, and a bundle 30 more, of which half is its write. Over half is what any client does. Prefetching saved 4%, and was dropped. Signing ahead would be five times cheaper, but a client that signs ahead cannot heed advice.

One collapse on one machine was the lab's fault. Sessions went to loops in turn, so with relays every trader landed on one of two loops, which ran 7 s late. Loops now get clients by their expected work.

`tidelab burst` shows the refused step, the operator that stays behind, `growth`, the collapse without admission, and a milder aftermath. It cannot show a full voter beside idle cores. It showed a new network's refusal in one run of dozens. Hostile clients, liars and 700,000 were not played again.

## Wrong guesses

- **No stage is full.** That came from processor time. By the clock the voter is full.
- **Eight blocks in a stage hold a trailing operator back.** With 68 it trailed as before.
- **Locks.** An operator's goroutines wait 4 to 6 s a second on them, but over half is idle checkers taking turns.
- **The disk.** The median operator's longest sync in a second was 10 to 40 ms.
- **The governor mistakes lag for a queue.** The window cuts first.
- **Relays cause the aftermath.** Clients' relays do not. Operators' relays follow from refusals.
- **`growth` explains five dead.** It does so only where machines are equal.

## A check of the lab

A tester, which is a model that did not write the lab, checked it with five operators on eight cores.

- **The figures are true.** A separate count from the record of one `step-slow` run gave the same shares (75.24% in the burst, with 209,075 calls held back), and p99s within 0.4%. `worst 2 s` uses whole seconds, so a sliding window found up to 2.5 points less.
- **Machines get a little more than their share.** Speeds of 0.2, 0.5 and 0.9 ran for about 24%, 54% and 90% of the time. No process was left after a run, an interrupt or a kill of the lab during a stall, in `run` or `solo`.
- **Mended:** `tidelab trace` took memory without end for a hugely negative `--from`, and panicked on a step that is not a number.
- **Open:** the end of a pause also ends a stall on the same operator. `--committee` does not renumber `groups`, `serve_only` or the lists in client faults, so it refuses most workloads with liars, and keeps any old number that is in range.

## What the next design must do

1. **Make the voter at least twice as cheap by the clock,** and judge it on the slowest machine. With five dead nothing else can help. Take the logging of bodies off it first.
2. **Never turn half a second's stall into a cut.** No limit may fall by steps, or follow a rate that the stall has lowered. A backlog of 1.3 s cleared by itself within 2 s.
3. **Make trailing cheaper than keeping up, for the voter.** It must not take in frames that it refuses, or retry segments one by one. Stages should feed each other without waiting for its passes.
4. **Slow clients before they sign, smoothly, and alike at all operators.** A level that operators apply differently makes a third of the work relays.
5. **Count retries in the offer.** Lifting a cut must not let in all that it held back. Test with `aftermath.json`'s clients.
6. **Allocate little, and touch no new memory under load.** That removes the first-second stall, most of a core, and the collections that all operators make together.
7. **Keep a limit.** With none, the aftermath was worse.
8. **Confirm at full size.** One machine passes designs that unequal machines fail.

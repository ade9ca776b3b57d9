# Late frames

## The problem

At e555d1c `tidelab solo` collapsed in the crowd's burst once its doors ran late, with the voter over 90% busy. On 21 machines, operators that fell behind or restarted joined from a checkpoint every 5 s, and stayed behind until the load fell.
A frame that was late cost several times as much as one on time:

| In the profiles | Cause |
|---|---|
| 47% of the voter in `solo` noted entries for the relay | Each of 20 lanes copied every entry into a growing slice. Out of order, each also went through a map. |
| 15% there, and 53% after a restart, kept wants | Each run had a map entry, a record, a sort and three searches of the pool. |
| Half of a trailing operator's voter stored segments | An entry was routine only if the own lane listed its run, and such an operator lists nothing. |

By reading, there was a fourth. A holder answers with stubs when its window is full, so the bodies were wanted again. All those wants went to the nearest peer, which serves less than the burst.

## Options

| Option | Outcome |
|---|---|
| Number a unit when a lane first names it | Not built. The signed hash needs the whole digest, so a segment would still wait for its runs. |
| Make the table of wants flat, or move it to a stage | Not built. Twenty lanes would still state each want, or need the old guesses at who has. |
| One want for each segment, with the other lanes as its holders | Not built. A liar could mix junk with true names, and have honest peers asked for the junk. |
| Stream one peer's lane | [Rejected before](trailing.md#options). One peer also serves too little. |
| **A segment is its own want.** A stage asks its sender for the runs that have no recent mark | Chosen, past a ration. A trickle keeps its pairs and hedges, which bound a liar's tilt. In a flood those had no budget anyway. |

## What each change gained

The voter's time in `BenchmarkDeaf` (format 1), in µs a frame. Each is one run on a shared AMD EPYC, whose load varied.

| After | In step | 2 s behind |
|---|---|---|
| e555d1c | 3.9 | 5.2 |
| Lines share their segments' entries, a count in the run replaces the map, and a run need not be listed to be routine | 3.2 | 3.4 |
| Requests in bulk; searches go back from the last run and stop at a miss | 2.6 | 2.5 |
| Relays load their units and predecessors together | 2.0 | Not run |

    go test ./internal/replica -run '^$' -bench Late -benchtime 150x -count 3 -cpu 2

That plays 127,000 bundles a second. These are the voter's µs a bundle, with both builds side by side on an overloaded machine. The last column is one run at 200x on a calmer one, as of the last row above.

| Doors hand bundles over | e555d1c | Now | Calmer |
|---|---|---|---|
| In time | 2.1 to 4.1 | 1.7 to 2.7 | 0.8 |
| 100 ms late | 13.6 to 17.0 | 4.2 to 6.6 | 1.4 |
| Never | 11.4 to 13.4 | 3.2 to 4.7 | 1.6 |
| Never, with a backlog of 1 s | 7.8 to 9.1 | 2.0 to 4.1, for less work (see below) | 2.6 |
| As refused, since the operator trails | 2.1 to 2.5 | 0.8 | 0.5 |
| Never, while it trails with that backlog | 8.1, in one run | 0.7 to 1.0, likewise | 0.7 |

So an operator that trails now has less serial work than one in step. Some of the work has only moved: the stages took 1.7 to 4.8 µs of a late bundle, where they had taken 1.0 to 2.4.

In format 1 `BenchmarkLanes` is level, within its noise of about 10%.

These have no figure by themselves:

- Supplies, and frames that are refused by an operator that is behind, are logged by the link or the door. They are held at once, so all 20 lanes' entries are routine.
- The Find stage runs on several goroutines, and a sample of 32 runs stands for a segment. Without it, looking at all 20 lanes again and again took half of the Serve stage on real machines.
- A trailing operator relays nothing, so all chains wait at its gate. It now refuses them past 8 MiB, where each would have gone through the full table at [5 µs](lane-gate.md#cost).
- `budget.Meter` does its own sum, since the library's takes a lock and converts times for each run. `resuming` built the whole status of agreement for each run, which was a fifth of a late voter.

## On processes

One run each, on a busy machine.

| Case | Result |
|---|---|
| `solo` at 250,000 tx/s on seven cores, with its only door hung for 4 s | The voter was 92% busy at e555d1c, and 48% after the first two changes. Both had collapsed before the fault. |
| The same at 200,000 on eight cores, in two later builds | The voter was 38 and 39% busy, against 21 and 20% before the fault. The feed's lag was 390 and 383 ms just after. Neither passed: clients had no door, and held back a quarter of that phase's calls. |
| `solo` at 250,000 on eight cores, with five reversing | The voter was 24 to 32% busy, nothing was refused and p99 was at most 866 ms. It passed the checker. At 400,000 the generators ran a second late on an overloaded machine, and the run collapsed. |
| `solo` with 101 operators at 150,000, on eight cores | The voter was 39 to 46% busy, where it had been [59 to 85%](generations.md). It passed the checker, with 156 calls refused and a p99 of 0.8 to 1.2 s before that. Generators were 50 ms late. |
| Five operators of two cores at 180,000, one killed for 30 s, unchecked | Nothing was refused. It was in step 7.8 s after it had opened its log, at its second join. |
| The same, killed for 8, 22 and 8 s | In step after 3.4, 4.0 and 4.7 s, each at its first join. The last trailed by about 2 s for a second more. |

## Wrong guesses

- **That the stand-ins supply as operators do.** They have no window. Real peers gave 3,900 bodies of 85,000 in the first 1.2 s, since a window that starts at 32 KiB grows by about 1.6 each round trip.
  With eight rooms, and confirmations sent by the link, they gave 52,000 of 81,000 in about as long.
- **That the table of wants was the larger cost.** In `solo` the relay's lines were three times as large.
- **That a map would do for the marks,** since they are off the voter. It took about 3 µs a run, in cache misses for each of 20 lanes.

## Left

- Why the first join failed in the run of 30 s is not known. The operator executed too little for 3.5 s, on two full cores. A trace of three other returns did not show it.
- A backlog's first half second stores fewer segments than before: 12.6 entries a frame against 16.6, at `-benchtime 150x`. Half a second later it has caught up. Far peers are probably asked for runs that a near one would soon have had budget for.
- In a flood, f near liars who name all and give nothing can hold a run for up to 0.5 s each, until they are expected to be late.
- An operator with no clients still verifies every bundle on its links, and hashes 20 lanes.
- A bundle is still in two tables. On 21 healthy machines the second was about a tenth of the voter, in a flat profile.
- The three parts still call each other through `contracts.go`, and share the pool and the lanes. Only their queues take and give plain values.
- Code for version 1 segments stays, for [the same reason](generations.md#wrong-guesses) as before.

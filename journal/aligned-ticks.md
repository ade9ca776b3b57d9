# Aligned ticks

**Problem.** Five operators in one region answered in 45 ms at a 20 ms tick, and in 27 at 5 ms, where the links explain 6. Each lane and the leader kept a timer of its own.
So a transaction waited for the latest of n-f lanes, and then for the leader. And 21 idle operators on one machine took 3.5 cores.

**Design.** A lane seals as its frontier passes a multiple of the tick on the steered clock. The leader proposes as the watermark passes one. No message or quorum changed, and clocks that disagree cost only time.

- **The frontier decides, not the clock.** At the multiple the replica has its own door cut a batch, and seals when that is handed over. A door that is late or hung gets half a tick ([now two](parts-of-the-wait.md#the-world-under-load)). A door's linger is now at most 3/10 of the tick.
- **The leader's budget is 3/4 of a tick for a block that enters a new tick.** At a whole tick, blocks come exactly as fast as the budget refills, so one late block makes all later ones late.
- **The leader waits up to a quarter of a tick for lanes that are due,** to judge by their last segments. With exactly n-f lanes in each block, the order would never see the last f in time, and liars that seal early would be 5 of 16. A dead or far lane is not waited for.
  It changed p50 by at most 1 ms. Tilt was not measured again.

## The wait

`tidelab run` with the checker, on 14 cores of a shared and very busy machine, for 4 to 5 s. The workload is `one-region.json` cut to five operators, or `collapse-liars.json` with no faults. Each figure is one run's p50/p99, in ms.

| Case | Before | After |
|---|---|---|
| One region, 20,000 tx/s, 5 ms tick | 28/40, 26/34, 31/50, 101/219 | 19/24, 20/36, 19/27, 20/40, 22/36, 23/38, 24/33, 31/65 |
| The same, 20 ms tick | 45/73 | 30/46, 31/47, 31/78, 30/44 |
| The same at 120,000 tx/s, with `--tick 8ms --sessions 2`, unchecked | 75/118, 72/121 | 53/119, 50/103 |
| Five sites round the world, 20,000 tx/s | 384/477 | 368/482 |
| Simulated, 21 round the world (`TestStudy`) | 360/365 | 335/360 |
| The same, with five equivocating | 380/490 | 350/465 |
| The same, with the leader's disk slow | 385/390 | 355/380 |
| The longest wait as the five first leaders die, at four moments | 985 to 1,150 | 965 to 1,205 |

The first two "after" runs of the first two rows, and the simulations, are from before the wait for lanes. The later runs of the first row are the noisier; in the last of each side the generator was late. At 120,000 an operator spent 15.5 and 16.8 µs a transaction, against 19.5 and 16.5.

**The aim of 15 ms at a 5 ms tick is missed.** Of 19 ms, 2.6 pass before the stamp and 2.5 in the wait for the tick. The rest is five hops of 1 ms, each with a late timer in the lab, and five syncs in series.
Two of the syncs could go: the leader could send each block ahead of its own sync, and a final block need only wait for the sync that holds this operator's commit. Neither was built.

## An idle network

`tidewater localnet` with 21 operators on 14 or 18 busy cores, by the kernel's count over 6 s.

| Change | Cores | Wake-ups a second, each |
|---|---|---|
| Before | 3.5, 3.5 | 3,100, 3,400 |
| Aligned ticks: an operator's 20 segments come together | 2.3 | 2,600 |
| A block every 200 ms, not 100, and the replica ticks twice a block, not 100 times a second | 1.7 to 2.1 | 1,800 to 2,100 |
| All other timers on one grid of 50 ms (not kept) | 1.7, 1.8 | 1,600, 1,800 |

The two parts of the second change were not measured apart. The grid's gain was within the noise, and it would have made tests with fake time depend on the real clock.

- **A block's counted time had to double too,** or the ledger's 120 s would have become 240 on an idle network. So earlier editions keep 100 ms.
- **The longer gaps are not silence.** Agreement is told of them. Otherwise they would earn the leader about 320 ms of slack, to spend on the first transactions.
- **A client's frame now wakes an idle replica.** In simulation, at a 10 ms tick, the first transaction took 17 to 46 ms, against 19 to 59. It keeps the network at its full tick for 2 s, so a taker's delay ends no later.

**The aims of 1 core and 1 GB are missed.** By `perf`, 21% of what is left is Go's monitor thread, which polls after every wake-up, and 21% is its scheduler. Reading peers takes 20%, writing to them 13%, the replica 7% and syncs 7%.
An operator writes about 540 messages a second, of which 160 are clock probes and 80 are heartbeats of the bulk links. Those should slow down next.
Memory is 1.3 to 1.5 GB after 20 s, and grows until the first collection. Each operator has 58 MB of fixed tables for repeats and accounts, whatever its `memory`. They should follow that setting, and `localnet` should lower it.

## What it showed up

**A level that reopened in a surge.** One seed of `TestTrapASurgeFromClientsWithNoWindowCollapsesNothing` fell under its 1,200 a second. Over eight seeds the mean had not fallen (1,214 before, 1,257 after), and two had failed before.
The cause was in admission. A door that is busy with a long check reads nothing, so the offer seemed to fall, and the level opened fully with frames waiting 500 ms. Now the admitted share cannot rise while the doors are overrun.

| Ten seeds | Carried a second | Mean |
|---|---|---|
| No rise while the doors are overrun | 1,221 to 1,571 | 1,373 |
| No rise while any queue stands | 1,103 to 1,465 | 1,260 |
| A rise of at most 100% a second | 1,145 to 1,440 | 1,287 |

**Three stories rested on the old timing.** Their checks are as they were.

- `TestALeaderThatIsAwayIsBlamedThoughALaneIsFull` sent its transactions at the very multiples of the tick, so some ticks had none and the lane never filled. It now sends in the middle of each.
- The liar of `TestALeaderThatBreaksUpFramesIsDeposed…` is a faithful replica with a false author. After a second it refuses the frames itself and only relays them, which was in time to cost the order anything only by the phase of its timer. It now keeps the other lanes a tick behind its own.
- `TestTheLastHolderOfAHistoryDoesNotJoinASecond` waits for over 1,024 idle blocks, which now takes twice as long.

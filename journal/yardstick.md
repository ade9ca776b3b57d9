# The yardstick: one operator among stand-ins

## The problem

Our headline figures came from 34 sessions that merged 8 ms of many traders' transactions. A real crowd sends far more frames, and measuring one took 21 machines.
Speed work needs a figure for one operator's cost within a minute, on one machine. [`tidelab solo`](../lab/README.md#solo) gives it.

## What the code did before the rebuild

The traffic is that of `workloads/crowd.json` at one rate: 3 s at half of it, then 12 s measured. Operator 0 had 8 cores of an otherwise idle 32-core AMD EPYC virtual machine, and did not lead.
**Each row is one run.** The lab was 39456ac, with its stand-ins' answers rationed. Stand-ins of that commit still vouch, so use it to measure these builds again.

**Neither build can hold 16,000 clients.** Both answer 503 past about 13,100 connections, so these runs have 12,000 retail clients and 240 makers, all on TLS.

31c939d is the last commit before the rebuild. It checks every signature at the door, where the release, 87afc58, checks a sample.

| Offered, tx/s | Frames/s | 87afc58: cores | p99 | Listed from its own door | 31c939d: cores | p99 | Listed from its own door |
|---|---|---|---|---|---|---|---|
| 2,000 | 1,600 | 1.4 | 563 ms | 100% | 1.4 | 565 ms | 100% |
| 40,000 | 19,000 | 3.7 | 889 ms * | 99.94% | 4.3 | 573 ms | 99.99% |
| 60,000 | 27,000 | 4.2 | 606 ms * | 99.94% | 5.1 | 586 ms | 99.95% |
| 80,000 | 33,000 | 4.5 | 618 ms | 100% | 6.8 | **8% refused** | **89.6%** |
| 100,000 | 41,000 | 5.2 | 760 ms | 100% | 7.3 | 985 ms | **95.2%** |
| 150,000 | | 6.1 | **3% refused** | **97.4%** | | | |
| 400,000 | | | | | 7.1 | **under 5,000 ordered a second** | **0%** |

\* The host took processor time from the machine during these runs, and the generator was over 20 ms late.

So **87afc58 holds 100,000 tx/s and not 150,000. 31c939d holds 60,000 and not 80,000.** The idle network's p99 is 565 ms. It is higher than on real machines, because every receipt comes from Tokyo.

| Other cases | Build | Cores | p99 |
|---|---|---|---|
| 40,000 tx/s, operator 0 leads | 31c939d | 4.7, against 4.3 | 592 ms |
| The same | 87afc58 | 2.9, against 3.7 in the disturbed run | 578 ms |
| 40,000 tx/s, one stand-in breaks up frames | 87afc58 | 3.6 | 575 ms |
| 101 operators, 1,000 clients, 10,000 tx/s | 87afc58 | 3.9 | 582 ms |
| 101 operators, 1,000 clients, 50,000 tx/s | 31c939d | 6.5 | 733 ms |
| 400,000 tx/s merged into 32 sessions, every 8 ms | 87afc58 | 5.5 | 7% refused, and all ordered by relay |

Single runs cannot resolve the leader's extra cost: repeat them before quoting it.

**A correction.** The failure at 150,000 was partly a cold start. With 22 s of warm-up in place of 3, [87afc58 held it three times out of three](figures-of-earlier-commits.md#one-operator).

## Is it kinder than real machines?

Yes, somewhat, and it has not been calibrated. On 21 real machines, 87afc58 had a p99 of 1.0 s at 70,000 tx/s from 240 sessions, and here it has 0.76 s at 100,000.
With 101 operators it refused at 10,000 tx/s, and here it does not. Stand-ins never stall, loopback has no limit on packets, and the machines differ. Use it to compare builds, and real machines for a headline.

## Decisions

Only the chosen options were built. The others were ruled out on paper.

| Question | Chosen | Why not the other |
|---|---|---|
| Which program is operator 0? | `tidewater start`, measured from outside | `tidelab operator` delays its own writes, which would count as its cost, and no released build could be measured. |
| How do stand-ins agree? | They work out each vote's time from the map | A real machine each would take a million steps a second at n = 101. The price is one view for ever. |
| Where are peers' links delayed? | Above the transport, in the stand-ins | A stand-in can copy a result only once operator 0 has it. Far peers really commit before Tokyo does, so a commit that then took the whole link would add up to 130 ms to each wait. |
| How do they learn the frames? | Generators tell them, bodies included | Signing the traffic again would take as many cores as the generator does, about 8 at 400,000 tx/s. |
| Who writes the segments' bytes? | The stand-ins, from the documented format | The pool's types were about to change. The two met at the first try, and the rebuild needed only the vouches deleted. |
| What is "from its own doors"? | Listed, not refused, and not taken from a supply after it had reached the socket | Counting every supply would blame the door for the map's lost packets, each of which holds up a maker for a round trip. |

A check of the model: at a low rate operator 0 received 2.2, 3.4 and 4.4 MB on the lane, urgent and bulk links, and sent 2.3, 3.0 and 4.1. It received the proposals and sent none.

## What the lab costs

| Case | Stand-ins' cores | Late at p99 |
|---|---|---|
| 21 operators, 2,000 to 150,000 tx/s | 1.0 to 2.0 | 2 to 9 ms |
| 21 operators, 400,000 tx/s merged | 1.6 | 11 ms |
| 21 operators, 400,000 tx/s from the crowd, with operator 0 collapsed | 2.7 | 24 ms |
| 101 operators, 10,000 to 50,000 tx/s | 4.4 to 4.8 | 15 to 19 ms |

**No run has yet shown the lab on time through the crowd's burst,** because no operator could take it. With one generator the load was 4.7 s late, and with three 0.7 s.
Generators now sign a burst before the start, and `solo` starts one for each 100,000 tx/s. Read the last column of its table before believing a wait.

## Wrong guesses

- We expected the stand-ins to be the lab's cost. The generator takes about four times as much, half of it in signing.
- We left out a real peer's ration of answers, as stand-ins have time to spare. An overloaded operator asked for the same segments again and again, which took a sixth of their time. The ration did not stop a link from breaking under a collapse, whose cause we have not found. That fails the run.
- With 100 stand-ins the lateness came from the collector, which scanned a stack for each of 30,000 links that they never open. A roomier heap took it from 32 to 12 ms on a busy machine.

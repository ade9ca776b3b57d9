# Postdating a short machine's lane

> **Not used.** For what is, see [Five faults, leg by leg](five-faults-leg-by-leg.md).

**This design lost, and is removed.** c47ba714 is the last commit that changed it. It cut the p99 by a fifth beside one slow machine, on one host. But it gained nothing in any burst on 21 machines, and it weakened promise 7, which had to say that a call reaches a postdated operator at its stamp. A tester also found that one lying leader could make short lanes postdate, and that four machines of 13 that fell short together all did so. The tilt below rests on there being only one.

## The problem

With five of 21 dead, the watermark needs all 16 lanes, though a certificate needs only 15 votes. [On 21 machines](where-the-time-goes.md#what-stands-in-the-way) one slow machine then held everyone up. Their traces showed two ties.

1. **Its lane was late.** In each of four bad runs, one operator was trailing or joining. In one of them the other 15 were 40% idle, and blocks were still certified after 669 ms, against 318 with no load. Its doors were 150 to 240 ms late, and its syncs took 35 ms. In other runs a trailing voter's passes took over a second.
2. **Its lane was empty.** A cycle waits for `hold` if a live lane lacks a member's report. With 15 lanes listing, cycles never end at the burst's rate. In `lanesim` at 100,000 units a second, the median wait until the order was 217 ms with five dead, 410 with one more lane that is prompt and empty, and 230 if that lane is not awaited.

## Options

| Option | Verdict |
|---|---|
| Put its lane and prepares before its other work | Not built. [Priorities failed](stage-priority.md), and no priority helps a machine that its host has frozen. |
| Seal empty segments on a goroutine of their own | Not built. It has the same two faults, and the lane would be signed in two places. |
| Refuse clients, and run an empty lane ahead of the clock | Not built. A lane that refuses makes no marks, so no taker would be released while f are dead. In `lanesim` with lost packets, an empty lane also opened the valve, and made a batch of 136,000. |
| Let a lane waive its place in the watermark, and keep true stamps | Not built. It is the cleanest, but changes the formats of segments and blocks. An infinite edge could also lead to a transaction with no key. |
| Prepare without the frames, once f+1 lanes acknowledge a segment | Not built. A cut takes fresh tips, so by the map those acks come no sooner than a fetch. |
| **Add a constant to its stamps and its frontier** | Built, in 544115c7. |

A postdated lane is what an honest operator would sign if every client were 0.8 s further from it, except that it is published early. The promises allow any delay between a client and an operator. The lane keeps its order and its leads, the leader takes its reports as soon as they come, and it refuses nothing. The one change of rule is that no cycle awaits a lane which is `deadline` ahead. Such a lane has had longer to report than one at the watermark gets.

**A short leader** needs no new message. Its lane runs ahead, which every voter sees. Those that are not short themselves blame it, so an overload that all share changes no view.

## What it costs

- **Promise 7 covers less** while a lane is postdated and f others lie, since that lane's stamp then decides whether A reached every honest operator before B reached any. That is f+1 faults. A machine that leaves frames in its sockets has always done the same.
- **A lying leader can use a postdated tip as a witness** though its acks are old. It then counts among the f laggards that [a cut's debts](what-a-cut-owes.md) allow for.
- **Takers wait up to 0.8 s longer** while f are dead, since a mark counts only once the order has passed its segment. A mark now also waits until the doors have passed the block that it names. So the settled time is true by the clock even if every lane were postdated.
- **The audit** would have called a postdated lane at fault. It now counts lateness from what a lane adds to all its reports. In an audited run such a lane still drew `CANNOT TELL`.
- **It covers 0.8 s.** A lane that is later holds blocks up by the rest. And a second slow machine is needed for its votes, as is the first among five or nine operators.

## Results

In `TestAShortMachineKeepsNobodyWaitingWhileFAreDead`, three of 13 are dead and the longest wait is 230 ms. Without postdating, a voter that freezes for 250 ms in every 300 makes that 445 ms, such a leader 475, and a disk of up to 400 ms 880. With it, each stays under 330.

Thirteen processes on the world's map carried 10,000 tx/s, with three dead. One more ran at a fifth of its speed, and stalled for 50 to 300 ms about every 0.6 s. These are alternating, unchecked runs of 08fc6bc2 on a busy machine, on a seed that was not tuned to.

| | p50, ms | p99 | Mean lag of the final block |
|---|---|---|---|
| Rule off | 708, 653, 622 | 1,067, 985, 873 | 615, 563, 534 |
| Postdating | 615, 591, 580 | 882, 729, 767 | 505, 468, 462 |

**On 21 machines it has shown no gain in the burst.** In all but one run, the hosts or the workload left two needed machines under half of their time, so [no quorum of prompt ones](five-faults-leg-by-leg.md#two-slow-machines) was left. Runs with it ordered 28, 39, 44 and 62%, and runs without 37, 67 and 89%. The last is the run with only one such machine, and the fourth had another governor. It did what it is for: n-f lanes were heard after 168 ms, against 385. In the two runs that had one bad machine at 150,000 tx/s, p50 and p99 were 767 and 1,050 ms with it, and 882 and 1,411 without. One run with it was checked, and kept every promise. All these came before the limits below.

## Tilt

A scratch change to `lab/races` kept some honest lanes 300 ms behind, with or without 800 ms added. These are the longest leads overturned, in ms, in 700 races of each attack. With no lane behind they are 2.1 and 66, under the old rule for awaiting and the new.

| Lanes behind | One liar | Postdated | Five liars | Postdated |
|---|---|---|---|---|
| One, in six places | 2.2 to 3.2 | 1.8 to 3.2 | 65 to 76 | 62 to 79 |
| Two | 3.2 | 2.7 | 83 | 95 |
| Three | 3.1 | 2.4 | 82 | 89 |
| Five | 1.8 | 2.4 | 42 | 89 |

One lane changes nothing that can be told from chance, and more help five liars. So only one lane that is in step may postdate. The attacks were not tuned to it.

## Wrong guesses

- **That comparing with the middle lane keeps the number under f.** In an overload that all shared, a postdated lane was so late that it seemed prompt, and five operators of five followed each other. The middle was then ahead too, so each kept the others at it, and the watermark passed the clock. Now none postdates while most lanes are late, or while another is ahead of the clock.
- That a machine is short only if it is late for a fifth of the time. Stalls of 300 ms every second then still set the p99.
- That any voter that is not short should blame a short leader. Under a shared stall some were just below the mark, and the seat went to a slower machine.
- That a leader with a slow disk should go too. Its blocks do not wait for the disk, and `TestALeaderWithASlowDiskKeepsNobodyWaiting` failed on the change of view.
- That slow syncs and long passes made the wait on busy machines. On the 15 that kept up, a sync took 2 to 9 ms, and a pass under 1.

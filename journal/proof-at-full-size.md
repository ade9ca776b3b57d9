# The proof at full size

## The first question: what does a door's machine carry?

The crowd's [one run](bundles-at-full-size.md#the-fourth-question) filled the test network before the product, because I had guessed its doors' machines from merged traffic.
Loopback has no such limit, so one machine cannot size the next run. How many small packets a second does a machine of 2, 4 or 8 cores take before they queue?

It needs one receiver of each size and six senders of 2 cores, for about three minutes, and no Tidewater.

| Packets of 400 bytes a second | 2 cores: idle, and p99 of an echo | 4 cores | 8 cores |
|---|---|---|---|
| 15,000 | 60%, 10 ms | 67%, 6 ms | 61%, 10 ms |
| 48,000 | 21%, 30 ms | 50%, 10 ms | 42%, 18 ms |
| 72,000 | 13%, 53 ms | 43%, 13 ms | 25%, 109 ms |

The first packets cost most, since each wakes a core. A larger machine carries no more: its host took 18 to 47% of its time, and more as packets rose.
So the crowd needs more door machines, not larger ones. Eight of 4 cores for each operator would each take 16,000 frames a second in the burst.

## The second question: do the cures hold among 21?

Clients now cut back by the agreed level, the order's searches are cheaper, and an operator that is behind returns. Each was shown on five operators, or in the simulator.
Last time, cures that held there failed on 21 unequal machines, and 32 cores cannot offer 21 operators even a fifth of the burst.

So: do 21 operators now hold 400,000 tx/s with five dead or lying, and what fills first on the way to a million? It needs the last set-up: 21 operators and 16 generators of 8 cores, for three short runs.

One unchecked run each of 525bfab, beside [the last runs](bundles-at-full-size.md#the-fifth-question), which had other machines:

| Case | Offered, tx/s | Ordered | Before |
|---|---|---|---|
| Healthy | 400,000 | All, three times, at a p99 of 700 to 830 ms | All in three of four |
| Healthy | 700,000; 1,000,000 | At least 543,000; 335,000 (one generator's table was lost) | 285,000; 212,000 |
| Five plant cycles; five reverse | 400,000 | 394,000; 169,000 | 193,000; 236,000 |
| Five dead; then back | 400,000 | 160,000; 247,000 | 228,000; 163,000 |

- The level still swung, now every 4 s.
- One operator's host took 57% of its time. It was behind when the five died, and nothing was final for 6 s.
- When the liars began to reverse, the lag rose to 2.4 s and three leaders fell before their lanes were put out.
- At 460,000 tx/s the median voter was 47% busy and the order 33%. So the voter now fills first.

## The third question: what do steady machines hold?

A joiner's lane now keeps time, and admission has a bound on its backlog. The last runs could not tell the product's limit from that of a host that took half of an operator's time.
So I start 40 machines of 8 cores, play 10 s of load, and make operators of the 21 whose hosts took least. The rest generate the load.

Do those hold the burst with five dead or lying? And with each operator's doors on two more machines of 4 cores, what stops them short of a million?

One unchecked run each of 4b3e8a1. Choosing machines helped little: minutes later, the hosts took up to half of the time of some that had been steady.

| Case | Offered, tx/s | Ordered |
|---|---|---|
| Five plant cycles; five reverse | 400,000 | All, at a p99 of 1,167 and 1,035 ms, with a sixth operator out |
| Five dead, with that sixth out; then back | 400,000 | 260,000; 329,000, and all from 11 s after the restart |
| Healthy, with doors apart | 400,000; 700,000; 1,000,000 | All; 397,000; 304,000 |

**Doors apart made it worse,** with the median voter only 30% busy. Four operators on idle hosts fell behind, each with over 25,000 bundles a second out of turn, and one's voter stayed in a single pass for 15 s.
Their doors had missed parts of long chains, so relays filled the gate's table. An evicted bundle lost the mark that ends a walk along its chain. Each later relay then held and evicted the whole chain again.
The mark now stays. In a test, 200 bundles took 34,070 steps before, and take under 1,000.

## The fourth question: the final code, with merged sessions

On 32 cores, 21 operators carry a tenth of these loads, and a kill drops nothing from the page cache. So these need one machine for each operator, and the checker:

- Do the whole surge, outage and cartel keep every promise, and recover within 3 s?
- Does the burst hold with five dead, and what is the most that a healthy network orders?
- Is any receipt lost or moved when all operators lose power under load?

It needs 21 operators and 16 generators of 8 cores, as the second question did. I choose the operators as before, among those 37.

The first machines were Zen 3, without IFMA, so their peak is below the burst. I played only the surge on them, which makes it a test of twice the peak.
They ordered 336,000 of 400,000, then 337,000 of 700,000, and all of 150,000 from 2 s after. Clients held back 99.9% of what was not ordered, and every promise held.

The other questions go to a second set of the same size. Its first 21 machines are the operators, with no choosing, so that they can lose power together.

Those had IFMA. [The manual](../docs/performance.md) has their figures, of 7f2ad47. Every run passed the checker.

- **The voter is what stops the million.** At about 530,000 tx/s it was 31 to 65% busy on most machines, and 77 to 95% on the six that fell behind. Once six are behind, the network waits for them. The median operator used 4.2 of its 8 cores.
- **Past the peak the cutback still swings,** about every 8 s. It lifts wholly when the slow operators have caught up, and they then fall behind again.
- **Five dead cost nothing in one run, and 3% in the other.** That one had a slow sixth operator, and the valve opened. After the five returned, it put 151,000 calls ahead of one that led them, within their batch, with no liar.

## The fifth question: the crowd again

What do 21 operators order from 100,000 clients on 2.1 million TLS connections, healthy and with five faulty, once the doors' machines have room?
No smaller set-up has those connections. By the first answer, each operator needs eight door machines of 4 cores. There are 140 generators of 4 cores, since a process may open 20,000 files, and one of 8 that also runs the checker.

[The manual](figures-of-0-5-0.md#the-crowd) has the figures of the two runs, of 7f2ad47. They took about 390 core-hours, a quarter of it to start the machines.

**Healthy, the crowd holds.** No operator shed anything in two minutes. The median generator's p99 was 752 ms, and one late generator raised the whole run's to 920. Both feed readers fell behind, by 11 and 27 million positions. I did not trace that.

**With faults it does not.** Operator 18 fell behind in every burst, with a full voter, so each fault was a sixth.

- Under planted cycles and then reversed reports, five liars beat 654 of 4,489 raced cancels despite the 200 ms delay, and 720 ms would have saved all. They also won 29 of 103 races against leads of over 100 ms. With merged sessions and nobody behind, they beat none of 21,014, and overturned no lead of 50 ms. The checker found the settled time true. My guess is that 15 timely honest lanes are too few for the watermark, so the liars' lanes set it.
- The deaths came at the very step from 150,000 to 400,000. Receipts nearly stopped for 2 s at a time, and some bundles took 6 s. Generators then ran up to 1 s late, perhaps because 100,000 clients were dialling the dead operators' doors. So the lab may have a part in this collapse.

Five times, a door ended its link to its core. The one log that I read blamed a time out of range: the core had sent a negative silence, having heard from the door while it measured that. It is fixed, after these runs.

Next: play the deaths alone, in a steady burst, with a spare machine to replace any operator that is behind. Profile the generators and doors in their first seconds.

## The sixth question: ordinary packets and real TCP

Every run above had an MTU of 60,000, and the lab's own delays, which have no congestion control. What do 21 operators hold at an MTU of 1,500, with the map's delays, jitter and loss set outside the machines, and what limits them?
It needs 21 operators of 8 cores. A machine sends only a few hundred Mbit/s of such packets, and each call goes to 21 operators, so there are 44 generators of 3 cores.

They held 150,000 tx/s, and no more. At 225,000 the median voter was 21% busy, and the busiest generator sent the same 75 MB/s as at 150,000. So the links were the limit.
A run without loss would separate the test network's tunnels from TCP, and was not made. Every promise held, and the network was back 2 s after the load fell.

# Bundles at full size

## The first question

Bundles are the default, and 21 real operators have never carried them under load. On 32 cores, `tidelab solo` has one real operator, and its stand-ins never stall, refuse or fetch.
It collapsed in the crowd's burst once that operator's doors ran late. It cannot show whether real operators, of which one is always late, do that to each other.

So: with bundles on merged sessions, do 21 operators hold 400,000 tx/s, five deaths and five liars, and which stage fills first above that?
It needs 21 operators of 8 cores. The 16 generators of [the last such runs](the-cure-at-full-size.md) are kept, since a bundle costs its generator more than format 1 did.

### The answer: no

One run each of e555d1c, with 32 sessions that gather for 1 ms. Only the liars' run was checked, and it passed. The hosts took up to 49% of some machines' time.

| Case | Offered, tx/s | Ordered | Format 1 had |
|---|---|---|---|
| Healthy, after a step from 100,000 | 400,000 | 381,000 to 392,000 | All |
| Healthy | 550,000 | All, at a p99 of about 850 ms | |
| A surge | 700,000 | 635,000 | 529,000 |
| Five dead | 400,000 | 323,000 | All |
| The five started again | 400,000 | 303,000 | |
| Five front-run and plant cycles | 400,000 | 153,000 | All |
| Five reverse | 400,000 | 193,000 | |

The median operator used four of its eight cores at most. Two causes explain the losses.

- **An operator that fell behind stayed behind.** One to three did in each run, on the slowest hosts, and so did all five that were restarted. Each refused its clients, then wanted 150,000 runs a second from its peers with a full voter, and joined from a checkpoint every 5 s. So five faults were really six to eight.
- **Clients took a longer wait for an overload.** Their windows held back calls at a cold start, at each step in the rate, and whenever waits passed about 1 s, though operators were a third busy. On one machine, planted cycles did that to 45% of only 12,000 tx/s.

At 570,000 tx/s the order and the voter were each about 57% busy, so they would fill together near a million.
Planted cycles add the whole `deadline` of 300 ms to every wait, since the walk always reaches something that is not ready. A shorter one would buy that time with tilt, so it stays.

## The second question

An operator that is late now fetches in bulk, off its voter, and doors cost less. `solo` cannot show whether one that is behind returns, since its stand-ins cannot help it to join.
Nor can 32 cores offer one operator a million a second in 21 lanes. So: do slow and restarted operators now return during a burst, and what fills first at 1,000,000 tx/s?

The first runs suggest six cores for an operator at that rate, and its machine's network takes one or two more. So each operator gets one more machine, of six cores, for a door. There are 18 generators.

### The answer: a collapse

Two unchecked runs of 4612820, on hosts of an older generation, both collapsed at the step to 400,000 tx/s. One had doors and windows, and the other neither. Neither had recovered 6 s after its burst, so the million was never asked.

1. The step raised the lag to 0.8 s. A change had just put off touching the heap's room until it was needed, which was then.
2. The governor shed most of the new load, though no stage was full. Desks queued chains, and let them go at different times.
3. On lanes that disagreed by seconds, [the order stalled](searches-in-a-backlog.md).
4. Links to doors broke every second while a core was slow, since a door's credit was more than its link would hold. Each break cut all its clients.
5. Shared lag deposed six leaders in 8 s, and four slow operators still did not return.

## The third question

Each of those causes has had a fix, tested on a model or on one machine, where none of them had shown. Clients also no longer take a long wait for an overload.
The second question stands, on the same set-up.

### The answer: no collapse, and a lower peak

One unchecked run each of 3291253. Each was back within about 2 s of its trouble's end.

| Case | Offered, tx/s | Ordered |
|---|---|---|
| Healthy, with no door machines | 400,000 | All in two runs, at a p99 of 750 and 1,260 ms; 377,000 in a third |
| Five dead | 400,000 | 385,000, and all from 6 s on, at about 1 s |
| Five plant cycles; five reverse | 400,000 | 286,000; 275,000 |
| With doors; without | 1,000,000 | 326,000; 393,000 |

Clients held back 60% while operators refused 1%. With doors no operator shed at all: six slow ones that said `busy` were enough to pin every window.
Operators whose hosts took over a quarter of their time still did not return, and the five that were restarted were not in step after 12 s.

The loss at each cold start was the lab's. It held every frame until the start, so a Head that was 20 s old set the clients' clocks back. I had blamed the window.

## The fourth question

The crowd's burst has never run at 21 operators. In `solo` each client has one connection, and nothing that it sends reaches the other twenty late or not at all.
So: what do 21 operators order of 400,000 tx/s from 100,000 clients on 2.1 million TLS connections, and do they keep every promise?

A process may open 20,000 files, so that takes eight doors for each operator and 120 generators. The machines' tunnels take about a core for 35,000 packets a second, and an operator's doors get and send about 220,000.
So each operator has four door machines of four cores, and each generator has four cores.

### The answer: a collapse, with a promise broken

One checked run of 115e19c, with 90,000 clients so that no generator would run out of files.

| Offered, tx/s | Ordered | p50 and p99, ms |
|---|---|---|
| 75,000 | All | 518, 745 |
| 150,000 | 138,000 | 1,143, and 8% refused |
| 400,000 for 30 s | 48,000 | |
| 150,000 for 6 s after it | 58,000 | |

Promise 4 was broken 54,617 times. No other was, and every call had an outcome.

**The test network filled first.** At 150,000, the doors' machines were 50 to 90% busy, mostly with tunnels and with what their hosts took, which was up to 57%. I had sized them from merged traffic's packets, which cost less.
Frames then reached each operator seconds apart, and two faults of the product made a collapse of it. [The order](searches-in-a-backlog.md#the-crowd) took 60 µs a unit on such lanes. And the governor swung between all and nothing every few seconds, since it sees a slow network only as lag.

It was not run again: the doors would need about twice the machines. This run took about 100 core-hours.

## The fifth question

A client's window now acts only in a deep overload, and the order's searches are cheaper. On one machine no operator is slower than the rest, which is what had lowered the peak.
So the first question is asked again, on its set-up and with the checker: is the peak back, and does a looser window still keep a surge from collapsing it?

### The answer: the peak is back, and faults still cost half

[The page of earlier figures](figures-of-earlier-commits.md#bundles-at-full-size) has the figures. One run ordered all of 700,000 tx/s, with the order 61% busy and the voter 54%. Another on the same machines tipped over at that rate, and then ordered about 200,000.

- **The looser window probably costs goodput once something has gone wrong.** Offered a million, 3291253 ordered 393,000, and with five dead 385,000. Those were other machines, so this is no clean comparison.
- **Past the peak the order is what fills.** The level swung every 2 s, up to 117,000 units were pending, and the order was 65% busy at a third of the peak's rate. Four of eight cores were idle.
- **A sixth operator was behind before any fault,** on a host that took a quarter of its time.
- **Views jumped by 20** in two runs, and four or five more leaders fell within seconds. Wishes that outlive their view are the guess.

Next, in order: count what the lane gate holds as backlog, so that the level stops swinging; run the order's first searches on the idle cores; and let an operator that is behind shed its doors' checks.
A profile-guided build made the ledger's benchmark 5 and 13% faster in two runs. It was left out, since its profile would go stale and every test would build twice.

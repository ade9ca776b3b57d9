# Charging liars sooner, and sparing honest lanes

**Problem.** Five liars that list frames as single transactions filled the voter at 190,000 tx/s. [The charge for that](broken-frames.md) waited for blocks to queue at the order, which came later or never:
with nine operators, runs that collapsed put nobody out. A lane that was out came back after 15 s, still lying. And an operator whose lanes were all 1.25 s late let every offender off, just when it could least afford to.

The same charge let [a client put an honest lane out](bug-v7-suspicions.md), and two surges had done so too.

## Options

| Option | Why, or why not |
|---|---|
| Charge when the voter is strained too | The backlog has formed by then. A fast leader charges nobody, so operators disagree. |
| Entries a second, beyond other lanes' | A link that stalls and then delivers looks like a liar, as does the lane nearest to a sudden burst. |
| **Entries for each transaction, beyond twice the middle lane's** | Known as a segment arrives, with no lookup, even from a lane that is out. Load and lag do not move it. |
| The (f+1)-th worst lane as the measure | With f liars that is the worst honest lane, and one that relays the liars' singles shields them. |
| A short first term, to spare honest lanes | It spares liars equally. |
| **Each operator keeps its own lane within the limit** | Peers cannot tell a liar from a client's victim, but the victim can stop. It works like the cap on lonely IDs. |

A lane that lists each frame backwards has no more entries than any other, so the ledger's count of breaks stays. An operator learns of its own breaks up to 2 s late, and first tries for 1 s to refuse only the suspects, so peers wait that long.
**That is the price:** such a liar now goes after 3.3 s and not as soon as the order queues, and one that pauses for 2 s in every 5 stays in. Only frames that their client signs can end that.

Late bodies were the other way to lose an honest lane. They are now excused while load or a restart can account for them, up to half the lane's cap.
A liar can pretend to that, and so plant 262,144 references before it is put out, where it was 16,384. One that is fast enough always could.

## Results

Thousands of tx/s with f liars that lead, reverse, race and plant cycles: three alternating runs on an idle machine without IFMA, one core for each operator, with the checker on.
After is b6f748c, so the columns differ by all the work on overload, and not by this alone.

| Operators | Phase | Offered | 5c5849b | After |
|---|---|---|---|---|
| 5 | Reversing | 40 | 11, 40, 38 | 40, 40, 38.5 |
| 5 | Racing | 40 | 6, 38, 30 | 40, 40, 40 (264 refused) |
| 5 | A burst | 100 | 7, 25, 24 | 34, 42, 40 |
| 5 | From 3 s after it | 40 | 8, 34, 26 | 40 (35 refused), 40, 40 |
| 9 | Reversing | 28 | 20, 28, 28 | 28, 28, 28 |
| 9 | Racing | 28 | 14, 28, 28 | 28, 28, 28 |
| 9 | A burst | 70 | 10, 26, 19 | 30, 34, 34 |
| 9 | From 3 s after it | 28 | 10, 28, 26 | 28, 28, 28 |

Every promise held after, and exactly the liars were put out. With the liars out and cycles still planted, p99 after the burst was 720 to 920 ms, against 510 to 610 with no liar.
On a shared machine with IFMA the burst went from 31 to 75 with five operators, and from 35 to 58 with nine (one run each). While its host took about 40% of its time, later runs there refused up to 44% of the 40,000.
`flood-references.json` kept its p99 of 460 to 640 ms.

`tidelab solo`, with five stand-ins reversing at 150,000 tx/s on six cores, put all five out 0.5 s after they began. It took 6 s before, with the voter 75% busy.
The voter now peaks at about 50%, against 17% when healthy, and is back at 25% from 3 s on (one run; in another it averaged 41% from 2 to 6 s). On 21 machines `cartel.json` was ordered whole, with its burst of 400,000 tx/s.

A segment of a lane that is out costs the voter about 1 µs (`BenchmarkALaneThatIsOut`). Its link still looked up every entry twice, and no longer does. That gain was not measured.

## Wrong guesses

- That one account would do. It must follow a change of traffic within a few thousand transactions, so a few thousand singles a second from a client shielded liars. A second account is 16 times as slow.
- That an operator could simply refuse clients while its own lane breaks frames. A client that picks on each in turn would close them all. A limit of 2f was still worse than the f that could be put out before. Now none refuses all if more than f would.
- That one limit would do for all of an operator's own singles. A client could have used it up, and kept the operator from relaying what the order needed. That has a reserve now.
- That lanes are let off only for the watermark's sake. After an outage all are Slow, and letting them off had hidden that a Slow lane's backlog can be passed.
- That load is the only honest cause of late bodies. After a partition on 21 machines, eight operators put out a lane that had restarted several times.
  It seems that they had fetched what it had abandoned. Old entries are now excused too, but only a unit test shows it.

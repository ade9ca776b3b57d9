# Keeping the replica's goroutine cheap under overload

## The problem

[Offered 800,000 tx/s](congestion-collapse.md#at-800000-txs), operators were 60 to 80% busy and their replica's goroutine up to 100%. It spent that time on
refused frames, on serving and taking in bodies, and on segments that waited. Peers sent 450 to 700 B a transaction in place of 10.

All figures here are from ten cores of a shared machine at a load average of 25 to 70. None is from the 21 machines.

## The shelf

A refused frame is held in case a lane lists it, and each of its transactions went into a table of millions and out again. Now the frame is
[shelved](../internal/core/lane/README.md#receiving) under its own name. A light account's transaction is often listed alone, by its own short name, so the shelf needs an index
after all. That one is only ever added to, in tables of 512 KiB that stay in the cache.

`BenchmarkFlood` has 21 lanes and frames of 200. These are nanoseconds of the replica's goroutine for each transaction offered, three runs alternately:

| The frame is | Before | After |
|---|---|---|
| Refused | 287; 224; 365 | 60; 66; 58 |
| Refused but for one in 20, which all lanes list | 324; 349; 365 | 122; 150; 133 |
| Refused, and a peer asks for it | 419; 407; 465 | 81; 105; 113 |
| Fetched, for one in 20 that the others list | 471; 486; 528 | 140; 193; 170 |
| Refused, while the others list frames that never come | 711; 495; 798 | 135; 164; 178 |
| Admitted | 449; 364; 369 | 495; 457; 500 |
| Admitted, run alone five times | 479 to 581 | 504 to 646 |

The last two rows look worse. In their profiles admitting took 5.61 s before and 5.54 s after, and the difference was in copying to the log, which did not change.

An answer to a want is now allocated once, and costs about 40 ns a transaction, so I did not move it to another goroutine. Between ticks only the first few of a peer's waiting
segments are tried again.

**Not built.** An operator that lacks a frame fetches all of it, even if lanes list a twentieth. Lanes list different parts, so fetching each could cost more. And every distinct
part is still hashed, held and logged, which is most of what a split frame costs.

## Repeated requests

After 500 ms every lane that named a missing run was asked for its references, whatever the ration: 640 B a transaction. A relay asked for the bodies up to 17 times.
Both [are now bounded](../internal/core/lane/README.md#relaying) once the ration is gone, at f+1 peers and at a doubling every 500 ms. I found these by reading, and only
`TestAFloodOfMissingRunsIsNotFetchedManyTimesOver` shows the bound. Nine processes, with 20,000 tx/s sent to five of them, received 457, 498 and 503 B a position before and
459, 426 and 449 after. They were short of processors, and no better off.

**What failed.** The first version (7579692) kept each relay's requests in a table, and counted only the tries that asked somebody. That would have let a flood of
references put off the muting of its lane. I blamed it for the result below, and was wrong.

**Liars gain too.** In `workloads/flood-references.json` p99 was 651, 647 and 575 ms before, and 901, 631 and unbounded after, with 2,317 of 40,064 refused. Honest operators mute the
liars as soon as they did. But the lying leader used to fall behind, apparently from serving wants, and lose its view 0.6 s later. Now it often lasts 3 to 5 s, and its cuts force
its muted lane in. The shelf alone (14837ff) has that effect.

Counting a muted leader as silent (0aabe0c, not kept) took its view within 0.1 s, and gave 713, 627 and unbounded, with 930 refused. In that run the liars went on restarting their lanes and honest operators
went on shedding. I suspected that a mute is lifted whenever one of the seven honest lanes trails, which the flood then keeps up.

## Keeping a muted lane out

That rule is unchanged, and the regression is gone. Voters store a muted lane while blocks need it. Their acks made the next, honest leader store it, and that leader proposed it again.
So a leader now takes only what a cut owes of a [muted](../internal/core/lane/README.md#standing) lane, and is blamed while its own lane floods.

These are p99 in ms with `--liars-lead`, run alternately on a shared machine at a load average of up to 44. In brackets are the refusals, of 40,064. No run broke a promise.

| Flood | Cores | 1c63d9e | Before (c1cb459) | After |
|---|---|---|---|---|
| References | 14 | 567; 623; 457 | 688; 668; 717 | 384; 378; 476 |
| References | 5 | 664; 877; 901 | unbounded (860); 805; unbounded (5,148) | 509; 610; 565 |
| Forgeries | 14 | 637; 551; 539 | 635; 539; 582 | 545; 557; 655 |
| Forgeries | 5 | unbounded (1,535); 1,372; 1,888 (130) | 719; 926; 1,282 | 1,540 (208); 1,098; 1,094 |

An earlier, unfinished round of references on 14 cores gave 492 and 559 for 1c63d9e, and 458 and 891 before. In the table's runs of references, an operator took 1.4 to 3.1 GB before and 0.9 to 1.2 GB after.
The last row looks worse after than before. But no lane was muted in those six runs, so the new rules never applied.

Later rounds of references on five cores were slower, and show no gain over the release. 1c63d9e gave 709, 797 and 621, and the same build as in the table 803, 709 and 815.
Rebased on 60a4d5f it gave 864, 694 and 664, and 750, 655 and 666 just before those rounds. Nothing was refused.

**What failed.** The first version counted a muted lane as silent, and gave 397 ms in its one run. But an honest lane is muted too if 16,384 bodies that only it lists are 750 ms late.
For the whole mute, one such operator and f liars could then have deposed its author. And silence also decides whether a quorum is heard, so liars who paused their own lanes could have kept
every leader excused. I found both by reading. Flooding is now a sign of its own, which lapses after 1 s.

**Not solved.** An operator answers each peer at 48 MiB/s. By that arithmetic, a client that sends the leader alone about twice as much can get it muted and deposed; I did not play that.
An operator holds this against f lanes at most, since one more lifts all its mutes. So does an honest lane that trails while f are muted.

## A spare checker on full processors

The first spare was priced at a quarter of its cost. [Charging it in full](shedding-by-queues.md#a-steadier-level-no-gain-not-kept) once blocks were late had failed, since that also
describes a stalled checker. The operator's own queue of shares tells the two apart. Nine processes were offered 80,000 tx/s, in four rounds:

| Version | Ordered, tx/s | Checks a transaction |
|---|---|---|
| 1c63d9e | 20,844; 37,591; 45,416; 50,442 | 0.47 to 0.53 |
| The shelf and the rations | 39,400; 43,880; 38,612; 45,910 | 0.46 to 0.52 |
| And the full price while shares queue (kept) | 57,083; 50,781; 47,691; 60,189 | 0.44 to 0.48 |

Here all processors are full and the replica takes a tenth of them, so the second row shows no clear gain. Taking no spare at all while shares queue gave 0.41 to 0.47 checks, and also
ceasing to cover for late peers 0.40 to 0.46. I kept neither: liars, or lanes that refuse differently, would leave most transactions to be checked by everyone, which keeps the queue full.

## Junk from clients

I played each kind in `workloads/hostile.json` alone at its full rate, beside 10,000 tx/s on nine processes. p99 was 530 to 580 ms, but for one account sending 40,000 a second: 927 ms.
An account's limit was applied to each transaction, by a rate that operators estimate differently. So every lane listed another part of each frame, and relayed the rest late.
At 50,000 a second p99 was 1,144 to 1,329 ms. At 19,000, which orders nearly as much, it was 597, and ordering and the replica did a third of the work.

## Two faults that the rations and the fetch brought

A review found both, each with a failing test.

- With the ration gone, a second lister was first asked one try before the blame fell. It had 150 ms to answer in place of 600, so an honest lane could be muted. Blame now falls in two rounds, each on
  those who have had four tries' time (8e2d8ac). The price is that a lying second lister is muted 900 ms later. The flood of references was not timed again.
- a1c7769 had made a voter fetch what a block needs while its lane grew on another branch. But each such segment counted as progress, so only the two nearest peers and the leader were ever asked.
  The block's wait now moves the search on too, every 800 ms (ac2ef72).

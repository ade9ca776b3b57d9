# The settled time

## The problem

Liars can [overturn close races](../docs/fairness.md#tilt), and a faster route beats a cancel with no lie at all. A venue can protect cancels by delaying takers.
A block's time cannot count that delay: in simulation, victims landed up to 320 ms of it behind their thieves.

So a block certifies a **settled time**: its watermark, or just under the lowest pending key. Of the n-f lanes that have passed it, 2f+1 are honest. What they all listed by then has a key no later, and so is not pending.
The order's root is that key, so it costs nothing. It trails the watermark by at most `deadline`.

## Certificates alone make copies disagree

The plan was to put it only in the certificate. But which certificates a reader sees is chance. A live reader sees every block. A replay sees one for each page, and none of an empty block.

Take a taker at 0 ms and a cancel at 400 ms, on a quiet feed. The live reader releases the taker at 200 ms, and it trades. The replay meets the cancel first. Two executors of one rollup would differ for good.
Whatever decides the order of effects must be in the tree.

| Option | Verdict (all but the last only argued) |
|---|---|
| Let each venue record the certificates that it used | Right for one matching engine, and useless for copies. |
| Count by entries' times alone | It needs 163 ms for the broadcast and 300 for the deadline. A leader that stalls makes the time jump past any margin. |
| Make an entry's time the settled time | Liars can pull a thief ahead of an old root, and so start its delay 300 ms early. One number cannot bound a key from both sides. |
| Give each entry its key as its time | The textbook answer, but times would fall, and released readers rely on their not falling. |
| A further field in a bundle's entries | A second kind of leaf in every reader, page and archive. Format 1 would go without. |
| A marker in the feed | An idle feed would grow, and a position would no longer be a transaction. |
| Put it in the last digits of an entry's time | Chosen. |

A time counts 100 ns, and no clock here is good to better than a millisecond. So its last four digits now say how many milliseconds the settled time trailed. No layout changes, and released clients verify every receipt.

- The time is rounded up, by under 2 ms. It then stays above every key in its block and every earlier certificate's time, and does not fall at the seam.
- The ledger keeps the highest settled time so far, since a slow lane can lower a key later. So an entry never says less than a certificate before it, and a certificate only tells a live reader sooner what the next entry will.

## After a long stall

The digits reach 10 s. At first an entry after a longer stall claimed too much, and held takers went before a cancel that had been pending all through it.
An entry must claim no more than was settled, no less than an earlier certificate, and have a time no earlier than its key. All but the last option were only argued.

| Option | Verdict |
|---|---|
| A code for "unknown", or coarser steps for long lags | Says less than an idle certificate before it, so a live reader and a replay disagree. |
| Hold the block's time at 10 s past the settled time | A taker sent late in the stall would have served its delay before it was sent. |
| Limit how far a block's watermark may move | A change to agreement, and a day's outage takes 8,640 blocks. |
| Keep the order, and time each entry by its key | A late blocker can go ahead of an old root, and then no time fits it. |
| Run the rule in stages within the block | Chosen. No reader, checkpoint or page changes, since each already has a time for every unit. |

The settled time leaps to the next pending key, so a year's stall with five calls takes at most six stages.
The price is that a root waits for no blocker whose key lies beyond its stage, just as if the blocks had come on time. The blocker is then owed in the same batch.

## On an idle feed

A stream that asks with `settled=1` gets each new certificate. That is about 1.2 kB a block among 21, so plain readers do not. A client leaves a node whose certificates fall behind the time that f+1 nodes give.


## Attacks on the delay

[Fairness](../docs/fairness.md#delaying-takers) has the figures. The simulation and the lab's checker both execute the feed with `client.Delay`, through `lab/venue`.

A taker's time is at least its key, and a cancel is out before the settled time passes its own key. So the delay that is needed is at most the difference of the keys: from the taker's (f+1)-th honest stamp to the cancel's last. That ruled out most ideas before they were run.

| Idea | Result |
|---|---|
| Liars hold their frontiers back, or backdate, so that a taker gets an early time | The simulation's liars always backdate by 150 ms. It gives the taker its (f+1)-th honest stamp, and nothing lower. |
| Pull the thief ahead of an old root | The old root holds the settled time back too. The six attacks of tilt need no delay at all. |
| Open the valve, so that a thief with no travel time waits for nothing | A wrong guess: at most 69 ms. The planted rings make the thief wait as well. |
| The same thief in light traffic | Worse than in heavy traffic, where it has blockers: 119 ms against 99. |
| The leader rests the watermark on the far lanes | 149 ms, and 159 if it keeps five a second behind. The longest broadcast is 163. |
| 1% loss | It adds 4 ms. A key needs only 2f+1 stamps, and a relay mends a lost one. |
| A leader stalls | Nothing by itself, since all times are the lanes' own. |
| Only f+1 honest operators got the cancel's predecessor | Wins, even with no liar: 299 ms. The rest hold the cancel until a relay, so they have not received it. This is modelled as the relay of the cancel itself. |
| Reach the 10 s limit of the digits | Not run. Five lying leaders in a row stop the feed for [4.6 s](../internal/core/consensus/README.md#lying-leaders-in-a-row), so it takes an outage. |
| Twins | Wins, with one liar that leads. |

### Twins

The bound is on when a taker was *sent*. A liar that sends takers in advance, and chooses among them later, is outside it. It has as long as the watermark trails the clock.

- Five liars that do not lead make that the lag of the slowest honest lane, and need 159 ms. With five honest lanes a second behind, they need 1,159.
- A leader adds its allowance of 400 ms. On real processes it kept its seat at 350.
- Every second pair is a control, which the liar never chooses. Of those, 35 of 157 fired with the twins 10 ms apart. At 20 ms it was 0, 40 and 28 of about as many, so that was not the cause, which is not traced.

Edition 7 [cures it](holding-the-settled-time.md) with evidence in the lanes. None of these cures was built:

| Cure | Why not |
|---|---|
| The book voids both twins, or executes both | Voiding lets any trader take a held order back. Executing both leaves the same choice in a balance, or in an expiry that the leader's cut may or may not pass. |
| Voters refuse a block whose watermark is stale | The allowance exists because honest leaders under load are that late. |
| A block carries the leader's clock, which voters check, and takers count from that | The real cure, but a change to agreement. Its tolerance must cover the way to a quorum and a busy voter, and the liar keeps that much. |
| A delay of 600 ms | A venue can choose it. Every taker then waits 400 ms more. |

No rule of the order or the ledger can cure it. The blocks of a leader that waits and then chooses are the same as those of an honest leader that was slow, with a lane that was late. A function of the blocks must treat both alike.
Only evidence of when the block was made tells a venue how long to wait, and that is the third cure.

### A false alarm

The first run of `workloads/delay.json` broke promise 3, by the checker, 1.4 s after five liars had stopped. The transaction that was passed was on the chain of their victim.
They had listed that chain late, and then its next bundles on time, and so out of turn. On a chain that always has a bundle pending, no later report of theirs counts either.
The checker took them for honest again, and left out the next liar in their place. It now keeps such lanes out for the rest of that chain. The run's record was not judged again, so this cause is inferred from the chain and the times. The three later runs passed. [Later runs bore the cause out](changed-tests-7.md).

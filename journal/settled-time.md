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
- The digits reach 10 s. After a longer stall an entry claims too much, and takers that were held go before a cancel that was pending all through it.

## On an idle feed

A stream that asks with `settled=1` gets each new certificate. That is about 1.2 kB a block among 21, so plain readers do not. A client leaves a node whose certificates fall behind the time that f+1 nodes give.

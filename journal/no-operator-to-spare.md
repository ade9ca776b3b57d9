# When the quorum has no operator to spare

> **Replaced** by [Allowances](allowances.md).

## The problem

[The window](one-limit-on-the-backlog.md) ended the collapse with [one operator dead and one slow](bug-one-dead-one-slow.md), but most runs still broke promise 4 by a second or two. Traces of five real operators, 20 times a second, showed three causes.

1. **The burst was listed before anyone knew.** The usual backlog was 7,000 in cost. It had reached 22,000 to 28,000 when acknowledgements showed the slowdown, and the slow operator clears about 5,000 a second.
2. **Relays stopped.** An operator relayed nothing once it had seen no block for 2 s. The slow operator listed some bundles only then, as their second lane. The others relayed those after the next block, and they needed another round of 2 s. In one run the feed never trailed by over 4.3 s, yet 470 bundles were late.
3. **It began again.** Whenever the slow operator had caught up, it no longer counted as a straggler, and up to 14,000 were listed at once.

A profile of the slow operator was flat: a fifth each for peers' messages and for checking frames, an eighth for the replica, and nothing else over a tenth. So no one saving would do.

## The design

- While f operators are out, the load may grow by only half in one usual wait. That needs no news of a slowdown. Only the doors keep to this limit, since what one has admitted must be relayed anyway.
- An operator that hears 2f+1 lanes on time relays what f+1 list for 4 s after its last block. One that was paused hears old segments first, and so still waits.
- A straggler goes on counting for as long as it trailed, up to 2.5 s.
- Its queue soon passes for the usual wait, so that wait is doubled only up to 0.8 s. Before this, one run of three listed 15,000 again, 14 s into the burst, and broke the promise by 80 ms. With it, no bundle was late in six runs.

## What was tried

These are runs of the tester's check, three or four side by side on 32 cores. A run holds if no bundle is late.

| Design | Runs that held | Without it, on the same machine |
|---|---|---|
| The load may double, and a steady load outlasts any stall | 2 of 9 | 2 of 9 |
| **It may grow by half, only a change of leader adds to that, and relays go on** | 4 of 4 | 0 of 4 |

The first design cut the late bundles to about a third. With the second, the longest blocks took 3.2 to 4.2 s. On a disturbed host, the second without its relays gave the run with 470 late bundles.

More failed.

- A model tester saw a light load that came in pulses lose a fifth for good, since the limit went only by a whole second's rate. A pulse that was final in time may now come again, half as large again. Counting any deep backlog as a pulse raised the limit from 14,000 to over 19,000 on a disturbed host, and all three runs broke the promise. So a pulse is only what the mean rate does not explain. Three of five runs still broke the promise then. The host was slower, so that the network ordered only 1,100 to 2,000 calls a second, but the limit reached 20,000 in two runs.
- At first an operator counted as out once it trailed by 120 ms. One of five often does on a disturbed host, and healthy networks then refused up to two thirds of a light load. Now its connections must have ended, or its lane be 2 s behind the watermark. The table's runs came before that change.
- A straggler's limit of one usual wait and 0.4 s, in place of two and 0.4 s, shed at every hiccup. With one dead it ordered 26,000 and 31,000 of 57,000 calls a second, against 39,000 and 43,000 without any change.

## Cost

With one of five dead, a step from 21,000 to 57,000 calls a second took 6 to 8 s to be ordered in full, where it took about 4. In the first 4 s only 14,000 to 23,000 a second were ordered, against 42,000, because refusals put holes in chains. A steady 70,000 with one dead gave 52,000 to 68,000, against 66,000.

So f liars that fall silent can have part of a steep burst refused. Loads that leave under 10,000 waiting never meet this limit.

## What no limit can do

Suppose that a needed operator uses a share u of its processors, and then becomes k times slower. One usual wait of load is listed already, which is 0.35 s here. Another 0.3 s is listed before the news can go round. The operator may have all of that to do, which takes up to 0.65 × u × k seconds, and about 1 s goes on its other work and on votes.
So 5 s is sure only if u × k is under about 6: at any load for a quarter, and up to two thirds of the peak for a ninth. To cover a ninth always, the network would have to refuse a third of its peak whenever f are out, and some larger k would still break it. This is an estimate, and nobody else has checked it.

The limit on growth therefore helps only if the slowdown comes within a second or so of the burst's start. Nor does it apply for the first 2 s after a host has vanished without ending its connections. On full processors [the floor for chains](bug-ignored-advice-holes-every-chain.md) also lets more in.

## Tests

`TestABurstIsFinalInTimeThoughFDieAndAnotherSlowsUnseen` fails without the limit. The other parts have `TestWhatTheOrderNeedsIsRelayedThroughALongWaitForABlock`, `TestAStragglerThatHasJustCaughtUpIsGivenNoBurst` and `TestGrowthIsLimitedOnlyWhileTheQuorumHasNoOperatorToSpare`.

## With no quorum

At first the limit also held with more than f out. The outside check `restarted-lane-drops-backlog` then saw two survivors admit 12,000 calls of 150,000, where the release admits all and orders them on the others' return. It now holds only while exactly f are out.

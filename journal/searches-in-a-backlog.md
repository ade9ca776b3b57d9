# Searches in a backlog

## The problem

In two runs of [21 operators](bundles-at-full-size.md#the-second-question), an overload ended with no block for 8 and for 17 s. The order was full all that time, in its search for each unit's lowest blocker.
Desks had queued and dropped different chains, so lanes disagreed by seconds, and tens of thousands of units had too few reports for a key. The valve bounds the steps of the rule, but each step met all those units again.

## Finding it

Lanes that only drift apart, by up to 2 s, cost at most 8 µs a unit. I had blamed the leaves' range of 420 ms, which mattered only [with the crowd](#the-crowd).
It took queues that stop for good, and more than f silent lanes. A count of what the searches then met, for each unit, showed two causes.

| Met | Why | Change |
|---|---|---|
| Up to 890 weak edges | One wide search stood for the last three rungs, and a weak edge is never waited for, so it stays | It gives up after eight finds, and each rung gets its own |
| Up to 180 blockers with no key, and 30 with one | The search listed every blocker, to keep the lowest 64 | It leaves out keys above the watermark once it has met one, and above its cutoff once it has that |

The index needs nothing new for the second. A key is at most k just when no more than 2f stamps are above k, which is one more query of the same tiles.

## Figures

`BenchmarkQueued`, with 100,000 units in a second. Each is one run on a busy machine, with both changes. The outputs had the same checksums.

| Lanes disagree by | Silent | Entries met for each unit | µs for each unit |
|---|---|---|---|
| 300 ms | 3 | 23, then 8 | 5.0, then 3.5 |
| 300 ms | 6 | 411, then 14 | 21, then 5.0 |
| 2 s | 3 | 12, then 9 | 2.2, then 3.2 |
| 2 s | 8 | 1,110, then 17 | 39, then 3.0 |

The worst of 48 drawn cases then took 8 µs. The lanes of the real runs were not kept, so this model is all that shows the cure.

## One search under an open valve

With a few slow operators the valve was open for a third of the output, and searches were half of the order's time. Each output then took one for each rung, one for infinite edges and one for what it owes.
A unit with at most 16 blockers of any strength now gets them all from one search. In the ledger's `dead5-loss0.1` that took the tiles from 27 to 20 a transaction, and one run's time from 1,730 ns to 1,420.
Where most units have more blockers, as in `BenchmarkQueued`, the tiles are level and up to two thirds more entries are met.

## The crowd

With both changes, the crowd's overload still took 60 µs of the order for each unit. There no two units wait alike, so a leaf holds stamps that are seconds apart. Its 16 bits spanned 420 ms each way, and all beyond that passed.
They now span 3.3 s, in steps of 0.1 ms. In `BenchmarkQueuedCrowd`, with waits of up to 3 s, single runs fell from 73 to 31 µs a unit, and from 129 to 36 where half the queues stop. The entries met fell from 1,460 to 15.
On the world's map a healthy search compares at most 1% more tiles. One region, where more units fall within a step, was not measured.

**That is still over ten times a healthy unit.** What is left is about 1,000 tiles, since the tree prunes little. The sieve is for that, but it takes no search for what is owed, nor one whose target lacks many reports.
Wider cells, a shorter rest and more passes changed nothing. Next would be to put entries with no key in the sieve, and to give it a bitmap of what is owed. The first was [done later](one-search-for-each-unit.md).

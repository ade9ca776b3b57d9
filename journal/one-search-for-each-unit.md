# One search for each unit

## The problem

On [21 machines](bundles-at-full-size.md) a unit cost the order about 3.5 µs when all was well, 5 to 14 µs with faults or past the peak, and 60 µs in the crowd's collapse.
Searches were a third to two thirds of that, and rebuilding the index about a seventh. The output could not change.

## A benchmark with the real cost

The lanes of those runs were not kept. So I recorded the order's input at one of 21 overloaded operators on one machine: once with merged sessions and five deaths, and once with a crowd on lossy links.
With each unit copied 6 and 12 times, a little later each time, their profiles were close to the real ones. The records are large, and were not kept. `BenchmarkQueuedSessions` is a milder model of the first.

They showed that a search compared more inner tiles than leaves, and that an entry was searched for about four times.

## What each change gained

Times on the busy machine varied by a quarter, so most steps were judged by counts. Each row includes those above it.

| Change | Gain |
|---|---|
| One search makes a shortlist of an entry's blockers. The rungs, the weighing and what is owed read only that, and a weighed edge is remembered | Searches fell from 3.5 to 0.8 million on the sessions' record. Time fell 6% there, and 23% on the crowd's |
| Each output raises the minima above its leaf | Tiles fell from 36 to 23 million on the crowd's record, and by 30% when healthy. Doubted lanes no longer need more rebuilds |
| A shortlist gives up sooner where blockers lie thick | With eight silent lanes, tiles fell from 122 a unit to about 60. Before any change they were 74 |
| The sieve takes entries with no key, and targets that lack reports. Its cells widen with the disagreement | Tiles fell from 478 a unit to about 30 where no two units wait alike, and time by half |
| The lane gate asks about a predecessor without ending the lane's run | With merged sessions, searches fell 42% and time a fifth |
| A run searches once for what it owes | Not measured by itself |
| Reading stores fewer pointers | Write barriers were 4% of the real stage. The benchmark cannot show it |

The gate's fault was hidden because the ledger's benchmark had no merged sessions. Their bundles come at consecutive stamps, so the order had joined them, and the gate split them again.

## Results

These are medians of three alternating runs, against 2fb1b662, on an otherwise idle machine without AVX-512. Six benchmarks ran at once.

| Benchmark | Before | After |
|---|---|---|
| `QueuedCrowd/most3000-lost0.01`, µs a unit | 42.8 | 11.1 |
| `QueuedCrowd/most3000-lost0.5` | 53.1 | 22.8 |
| `QueuedSessions/most200-dead5` | 3.7 | 2.6 |
| `QueuedSessions/most20-dead0` | 2.1 | 2.1 |
| `Queued/most2000-dead6` | 4.0 | **4.7** |
| `Scenario/silent5-loss1` | 10.4 | 5.9 |
| `Scenario/scramble5-loss1` | 11.2 | 6.3 |
| `Scenario/liars5-ring1` | 5.5 | 3.7 |
| `Scenario/skew` | 5.8 | **6.4** |
| `Crowd/bundles/healthy`, ns a transaction | 824 | 775 |
| `healthy-1M` | 719 | 711 |
| `sessions-1M` | 643 | 463 |
| `sessions-dead5-loss0.1` | 1,119 | 783 |
| `sessions-reverse5` | 935 | 812 |
| `dead5-loss0.1` | 1,576 | 1,021 |
| `reverse5` | 948 | 900 |
| `scatter5` | 1,173 | 1,186 |
| `scramble5-loss0.01` | 1,149 | 1,096 |
| `Crowd/format1/healthy` | 1,115 | 1,093 |

The aim was a cost that hardly depends on disagreement, and that is **missed**: where no two units wait alike, one still costs 5 to 11 times a healthy one.
The target of 667 ns is met only with merged sessions. The crowd **misses** it, and misses 1,000 under liars who scatter or scramble.

## On 21 machines

One run of 525bfab3 had all of the above. Its hosts were not the earlier ones, so this is no clean comparison.
Under planted cycles the median order was 48% busy at 406,000 tx/s. It had been 51% busy at 217,000. The voter was now busier than it.

As the liars began to reverse, the floor rose to 1.1 s, and the order was 74% busy for the 2 s of a profile. [Only slow relays can lift it so far](bug-slow-relays-lift-the-floor.md).
About a twentieth of that was a second search, to confirm a blocker that was not ready. The first search now confirms it. With eight silent lanes that took searches from 4.8 to 3.0 a unit.

## What failed, and wrong guesses

- **Sheets that last**, in place of both the tree's leaves and the sieve. A lane's stamps only rise, so a late report costs one bit. It was less code, and twice as fast where no two units wait alike.
  On the two records it was 1.3 and 1.7 times as slow: 512 entries mix too many senders, and four times as many passed. Commit `dca4503e` has it, with tests that fail.
- I blamed the tree's shape. Rebuilding four times as often saved fewer tiles on the crowd's record than exact minima did.
- Loading each bundle's predecessor ahead cost more than it saved. Taking a run of bundles in one step gained nothing that I could measure.
- Searches on idle cores were not built. In trouble the walk leaves key order, so a worker cannot know what it will need. [An earlier try](order-index.md) gained nothing.

## What is left

When healthy, over half of the stage is reading, which waits for memory, and no function has a tenth. [The next steps](ledger-speed.md#what-is-left) are as before.
In the worst case, a quarter is the search for what is owed by an entry with no shortlist, which the sieve does not serve.

# Generations, and what the voter never loads

> **Partly replaced** by [A flat pool, and segments with no pointers](flat-pool.md).

[The flat pool](flat-pool.md) has since replaced the two tables, and given entries numbers in place of pointers.

## The problem

The crowd's burst is 127,000 units a second, and each is an entry in 21 lanes. The links [already looked those up](lanes-on-the-links.md), but the voter still loaded the run of each entry twice:
to hold it, log its address and see whether it needed a relay; and seconds later to release it. At 200,000 tx/s in `tidelab solo` it was a third busy, and about 30% of that went on entries.

Bundles had also made the links worse. To count an entry's calls, a link went from the run to its list, its transaction and its header. That was over half of its time.

## What was built

- **A run's first cache line has all that a link needs:** its digest, its calls, its record's address, and whether the own lane lists it.
- **A generation holds a run once.** It takes the runs that are listed within 250 ms. A segment rents the generations of its runs, which costs the voter a few additions.
- **A link sorts its peer's entries** as it hashes them. One is routine if the own lane lists its run, a generation holds it, and it is logged. The link writes the log's bytes for those, and the voter copies them.
  The voter checks only that the oldest generation is still open and the oldest record still above the log's floor. If not, it treats every entry as before.
- **Arrivals and releases start their cache misses together,** a bundle's predecessor and its header among them.

The lane gate is untouched: a link can only say that an entry needs nothing, and everything that is listed still passes `listing.list`.

## Options

| Option | Outcome |
|---|---|
| Free runs in the order of their numbers | One old segment keeps all that came after it, refused frames too. Not built. |
| Only the own lane holds runs | A peer's segment can outlive the own one, and a third operator then asks for its runs in vain. Not built. |
| A run belongs only to its latest generation, with no count | Rentals end in any order, so an older one would lose its run. Not built. |
| Each generation has one counted hold | Chosen. A liar could keep all runs with one old entry in each segment, so only the last four can be rented. It could do so with one untaken segment in each generation, so a pruning moves those on. |
| Each link appends to the log itself | A checkpoint could then raise the floor between the link's check and its append. The append that is left costs the voter about 3 ns an entry. Not built. |
| Entries that hold numbers and no pointers | To find its ceiling, the entries were put where the collector does not look, which is unsafe. Its time fell from 2.9 to 1.2 µs a unit, in one run, with a collection for each GB. |

An operator has two or three times that room, so numbers would save it under 1 µs a unit, none of it serial. The ledger, the audit and the exports would need a second way to find a run. They were not built, and are worth most at 101 operators, where the collector takes a tenth.

## What each change gained

    go test ./internal/replica -run '^$' -bench 'Lanes/format=2/lanes=21' -benchtime 800x -cpu 2 -cpuprofile cpu.out

Processor time for each bundle of three calls, in µs, from three runs side by side on a loaded AMD EPYC. The benchmark has one goroutine, so it misses the cache less than an operator does.

| | Voter | Links |
|---|---|---|
| Before | 2.2 to 2.4 | 5.6 to 6.0 |
| One cache line, generations and routine entries | 1.2 to 1.5 | 2.5 to 2.6 |
| The link writes the record; predecessors and releases are loaded ahead | 1.3 to 1.5 | 2.5 to 2.6 |
| A table's next line is loaded too | 1.0 to 1.1 | 2.5 to 2.8 |

The third row shows nothing here, probably because this benchmark's runs are in its own cache. In `solo`, encoding records had been 22% of the voter with 101 operators, and the gate's lookups 12% with 21.
In format 1, in two runs each, the voter's time fell by about 50% with frames of one, 35% with three and 20% with thirty. The links' was level, within 15%.

In `solo`, at 200,000 tx/s from 12,000 clients on five cores, by profiles of 13 s, and not checked:

| | Voter, share of a core | Links | All cores |
|---|---|---|---|
| Before, two runs | 33%, 32% | 41%, 40% | 3.05, 2.96 |
| After, three runs | 20%, 24%, 27% | 27%, 31%, 30% | 2.67, 2.69, 2.67 |

The host was busy. In the second of those three the generators ran 377 ms late, and its worst 2 s had a p99 of 1.7 s. The others had 630 to 670 ms.

These passed the checker, at 150,000 tx/s. The second run with 21 has later changes to the ledger and the ticks too.

| | Voter busy | p99, ms |
|---|---|---|
| 21 operators, healthy, in two runs | 20%, 21% | 614, 610 |
| Five reversing | 20%, 20% | 725, 741 |
| Five scattering | 18%, 21% | 647, 639 |
| Five dead (the first run's drain of 1 s was too short for a p99) | 20%, 19% | 786 |
| 101 operators, after only the first change | 59% | 727 |

Three more runs failed the checker's demand that 99.9% be listed from the operator's own doors, with generators 84 to 233 ms late. Two were at 200,000, with the voter at 22 to 36%. The third had 101 operators: the voter was 85% busy, 325 calls were refused, and the median wait was 1.45 s.
Segments that come before their frames still cost the voter a search for each lane.

**Format 1 in `solo` was not settled.** At 150,000, the voter took 25% before and 28% after, though code that had not changed ran about 1.4 times slower in the second run. In another pair both builds refused calls.
At 200,000 only the new build collapsed, with generators 790 ms late against 150.

## Wrong guesses

- **That a table's slot is one miss.** To delete, it must read on to an empty slot, and so often into the next line. With the slots loaded ahead, that was still 8% of the voter.
- **That a prefetch never waits.** Taking a field's address makes the compiler check for nil, which loads the transaction there and then.
- **That `slices.Chunk` is free.** It moved each caller's array of keys to the heap.
- **That the lane's cap must be lifted.** It counts units, so bundles have lifted it: at 1,000,000 tx/s a lane has about 105,000 that are not final, of 490,000. The next limit is a cut's 32,768 calls of a lane, or 1.6 million a second at a tick of 20 ms.
- **That code for old peers could go.** Segments of version 1 look like that, but an old folder can hold blocks in flight that take them, and its peers must be able to fetch those.

## What is left

A bundle is in two tables, of runs and of transactions, and upkeep of both was about 30% of the voter before the last row. With one table, what is pending at a checkpoint would need a lookup to be pinned, which would give back perhaps half of the gain.

An operator that must fetch and relay everything gains nothing, since few of its entries are routine. `BenchmarkDeaf` stays at 12 to 15 µs a frame.

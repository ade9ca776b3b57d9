# A flat pool, and segments with no pointers

## The problem

[The burst failed](why-the-burst-fails.md) because the voter filled on the slowest machines. In profiles of five of 21 real operators it took 3.7 µs a unit. Half of that was taking in frames: 13% logging bodies, 11% filling two tables, and as much again emptying them seconds later.
Entries pointed at their runs, so the collector followed 21 pointers for each unit, which was 70% of its work.

## What was built

- **A ring.** A unit is one object of 256 bytes with a place in a ring. Its holds are counted in an array beside the ring, so to let go of a bundle loads nothing at random.
- **One table that never deletes.** A slot lapses once its page of 64 places is empty, and is written over. A bundle is found through its run, so only format 1 has a second table. The memory is taken at the start.
- **The log copies later.** `wal.Log.AppendLater` gives addresses at once, and the next sync copies and sums the bodies. The voter still decides what is logged, so no repeat, refused frame or held bundle is.
- **Seats.** A [generation](generations.md) numbers its runs, and a stored entry is a stamp and that number. A segment keeps its generations' rows alive, so a stale number cannot mean another run.
- **A link hashes as it finds.** A segment whose last frames are late has little left to do, and one that waits is searched only when its key may have come.
- **A flat gate.** An early bundle costs one lookup in and one out, in place of four maps, three heaps and three lists.

## What each change gained

    go test ./internal/replica -run '^$' -bench Pass/units=126000 -benchtime 2x -cpu 3

`BenchmarkPass` plays the real `Pass`, ledger and archive among 21 lanes, and fails unless all is listed and ordered in time. Each change ran beside its parent, three times, on three cores of a Zen 5 under other load. Figures are µs a unit. Other work landed between the rows, so they do not chain.

| Change | Voter, before | After | Also |
|---|---|---|---|
| The ring and its table (b2b65461) | 2.48, 2.27, 2.78 | 1.71, 2.02, 2.00 | |
| Copying later (9e1b63f5) | 2.35, 2.18, 2.31 | 1.93, 1.86, 2.02 | |
| Seats (0a8ece75) | 1.97, 1.99, 2.09 | 2.04, 1.91, 2.06 | The collector: 0.9 to 2.0, then 0.4 to 0.7 |
| Loads for prefetches, and hashing as it finds (3cccf4ef, 0962292c) | 1.94, 2.05, 2.06 | 1.47, 1.51, 1.51 | Links: 4.0 to 4.4, then 2.7 to 2.9 |
| Fewer searches and checks (07f771bf) | 1.80, 1.47, 1.52 | 1.58, 1.48, 1.57 | Within noise. No segment waits in this benchmark. |
| The gate (fb152eda), by `BenchmarkGate/reversed` | 5.2, 5.2, 5.2 | 2.1, 2.6, 2.5 | |

All together, alternately with 799a5473 on a quiet Zen 3:

| Units a second | Voter, before | After | Collector, before | After | Links, before | After |
|---|---|---|---|---|---|---|
| 126,000 (400,000 tx/s) | 1.91, 2.39, 2.13 | 1.39, 1.28, 1.15 | 0.7 to 1.6 | 0.2 to 0.3 | 2.5 to 3.2 | 2.5 to 3.0 |
| 261,000 (1,000,000) | 2.05, 2.08, 1.82 | 1.07, 1.20, 1.29 | 0.6 to 1.4 | 0.5 to 0.6 | 2.4 to 2.7 | 2.3 to 2.7 |
| The same, five dead | 1.92, 2.17, 1.95 | 1.11, 1.10, 1.05 | 1.2 to 1.4 | 0.4 to 0.5 | 1.9 to 2.1 | 1.8 to 1.9 |

At 446,000 units a second (2,000,000 tx/s), one run on the busy Zen 5 gave 1.31 µs, or 58% of a core. Three earlier ones failed, since the benchmark then sealed only one segment a tick.

**A real voter costs more than that.** It also votes and signs, about half of the segments wait for a frame, and it wakes 2,000 times a second on a cold core. In unchecked `solo` runs at 400,000 tx/s it took 1.8 to 2.0 µs a unit on a busy Zen 5, and 2.3 to 2.7 on Zen 3 while traced. By the clock it was 27 to 39% busy, where the aim was 25%.

## Options that were not built

| Option | Why not |
|---|---|
| Units by value in the ring, as in the prototype | The ledger, the stages and the gate hold units for as long as a liar likes. A reused cell would be a wrong transaction, and a slab that the collector frees would let one held bundle keep 255 others. |
| Bodies in a recycled ring | The same. A body is still one allocation, which the collector marks and does not scan. |
| Logging as the desk drafts | It cannot know what will be listed, so it needs a budget, and whoever drains that puts the work back on the voter. |
| One record for a batch of bodies | Release 0.6.0 could then not reopen a folder before edition 8. A header is 16 bytes, and is written off the voter too. |
| Entries that hide their pointers from the collector | One slice that outlived its segment would corrupt the heap. |

## Wrong guesses

- **That a prefetch loads.** With random lines in 64 MB, and a use that follows at once, an item took 47 ns with no prefetch, 39 with `PREFETCHT1`, 31 with `PREFETCHT0` and 23 with plain loads. The order found the opposite, since its use comes a pass later. So the pool loads, and the order prefetches.
- **That short names clash only under attack.** With 1.5 million units held, two share 40 bits about every three seconds. An author that has let go of the older gives the newer one's short name, so the newer now takes the slot.
- **That a segment could copy the rows that it rents.** A liar's segment of two entries then took 8 KB. Rentals share them.
- **That the links would gain as the prototype's did.** They only won back what a change of prefetch had cost them.
- **That a format 1 transaction weighs 512 bytes.** A flood with payloads of 4 KiB never made the pool seem full, so it was retained for slow peers as long as ever. Long bodies now count. A core with a `memory` of 256 MiB then reached 203 to 226 in six runs, against 229 in one before, and 270 once on a crowded machine.

## What stands in the way

- **The voter's floor** is about 0.4 µs, by the prototype. Its profile is now flat: 40% is taking in frames, of which half is eight cache misses, and no other part passes 12%.
- **The links' floor** is about 0.7 µs, for 20 entries' hashing and their share of a signature. Two misses an entry, for the table and the run, are a third of what they take. A small table of recent keys might save 0.4 µs.
- **The heap still grows with the load,** by about 1.3 kB a unit for 6 s, and that memory must be touched once.
- **Waiting for a core** is in [its own entry](stage-priority.md).

## The listing's parts

`replica.listing` had 127 methods. It now joins ten parts, which name what they use, and `listing.go` lists them. Three calls go against that order, and are functions that `listing.open` supplies.
The allowance for an overdue order moved to `conduct`, beside its one use. It was not folded away: to always allow the longest wait would give a liar 2 s more, and to restart a spell whenever the order is overdue would give it any time.

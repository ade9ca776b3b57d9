# Taking the lanes' entries off the voting goroutine

**Problem.** With 240 makers sending every millisecond, the goroutine that votes was full at about 60,000 frames a second, and the burst has 135,000.
Every frame is an entry in 21 lanes, so that is 2.8 million entries a second. A profile and a benchmark agreed on 11 to 14 µs a frame for the 20 peers' entries.
That is 600 ns an entry for what is one lookup, 42 bytes of hashing and four bytes of log. The goroutine was waiting for memory: each entry chased a slot, a page, a
transaction and a run, one miss after another, and five separate passes then touched four different cache lines of that run.

**Roofline.** An entry needs about 20 ns of SHA-256, and three dependent misses that can overlap with other entries', at 10 to 20 ns each. That is 1.2 to 1.7 µs a frame.
A flat-array prototype with no clashes, misses or log took 2.0 to 2.5.

## Options

| Option | For | Against |
|---|---|---|
| Integer slots in flat arrays, as first planned | No pointers for the collector | Lifetimes by hand, where a liar chooses what is named and when. A stale slot is a wrong transaction, not a crash. 70 files know `*pool.Tx`, the audit and both checkers among them. Not built. |
| A second state machine for the data, on its own goroutine | No sharing | Restarting a lane, the sweep and sealing all need both halves at one instant. It would be as serial as before. Not built. |
| One lock round the pool | Simple | The voter reads the pool everywhere, so it would hold the lock for whole turns and nothing would run side by side. Not built. |
| **One writer, and links that read with no lock** | A short name is only a guess that a signed hash confirms, so a reader may miss or even be wrong | The voter still makes one pass over each segment. Kept (d35814e). |

So the pool keeps pointers, but its records are 128 bytes, come from one slab for each batch, and put what links read and what the voter writes on different cache lines.
A link parses, looks up and hashes its own peer's segment. If a run is missing, as it is in most segments when 0.01% of packets are lost, the voter retries only the missing entries and hashes at the end.
The voting goroutine copies no body: the door's goroutine logs them, and a stage builds answers to peers.

## What each part gains

`BenchmarkLanes`, 21 lanes, frames of three, each lane in its own random order, 5 s held. Microseconds a frame, three runs side by side on a machine with a load of 30.
Each row undoes one thing. The links' figure includes 0.8 for each segment's signature.

| | Door | Links | Voter |
|---|---|---|---|
| All | 0.74, 0.76, 0.84 | 4.9, 4.9, 5.2 | 2.5, 2.6, 2.7 |
| The voter looks up entries itself, one by one | 0.71, 0.77, 0.78 | 1.6, 1.7, 1.8 | 11.5, 11.9, 12.8 |
| The voter logs the bodies | 0.45, 0.50, 0.54 | 4.8, 4.9, 5.1 | 2.7, 2.9, 3.0 |
| No prefetching in the voter's passes | 0.79, 0.83, 0.92 | 4.7, 4.8, 5.4 | 2.7, 3.0, 3.2 |
| Three allocations a frame, not a batch | 0.94, 1.02, 1.23 | 4.5, 4.9, 5.4 | 2.2, 2.8, 2.9 |

On a quieter machine the voter took 1.6 for frames of one and 2.2 for frames of three. The release's own benchmark, the same hour, gave 10.8 and 8.6 for the peers' entries alone, before admitting, logging and releasing.
The variants were one-line edits and have no commit.

**Wrong guess.** I expected compact records to do most of the work, and the links to be a refinement. The second row says otherwise: compact records looked up one at a time cost what they did before.
What counts is that 64 lookups are in flight at once (9.5 µs becomes 3.2), and only then where they run. The slab gained nothing on the voter, and 0.3 at the door.

## What went with it

- **Vouches, spares and distrust** (1,017 lines). Every door checks every signature, so only bodies from peers need a check, and only when f or fewer lanes list them.
  One trap: lanes that the release wrote do list forgeries. With f+1 reports a forgery blocks what follows it, and would never get its 2f+1 if nobody relayed it. So what f+1 lanes list is relayed whatever its verdict.
- **Masks and the shelf.** A part of a frame now goes as single transactions, which every pool already knows by name. It costs more entries, but the door refuses whole frames, and a mask was how one message froze the voter for 630 ms.
- **Four fetchers** (waiting segments, relays, the sweep, a block's bodies) are one table in `internal/net/fetch`. Nearness was the highest frontier, which a liar picks. It is now the probes' round trip plus how late that peer's answers have been.
  My first hedging budget was one for the node. Five liars could drain it by naming what they never supply, and so take away the hedge that gets round them. It is now one for each peer asked.
  Segments and blocks keep their own searches: they ask for ranges, not names.

## Relays in order

Both clients were made to keep their caller's order on every connection, and 20 to 30 cancels of 700 still came first after a line drop. The first operators to be redialled had the pair in order.
The others relayed each run as soon as its body was there, and outvoted them. A lane's entries now stand in a line. Bodies are fetched and checked side by side, and listed when all before them are done, or after 600 ms, so that a withheld body holds up only its own lane.

## What failed

- I dropped the probation of new connections, since 100,000 of them use up its ration at once. `TestTrapAcksAndPreparesNeverWaitForBodies` then failed: a new connection that sends to one operator stalled that lane until peers had asked. Probation is back, with a ration of its own.
- I weighed a forgery 16 times a withheld body towards muting. A liar was then muted at 1,000 a second, which costs nothing, and its later fork went unseen because nobody stored its lane. They now weigh the same.
- My first accounting charged a waiting segment for its own bytes only. A 7-byte name can ask for 1,024 references, so an existing test filled the pool through answers that had been asked for. A segment now pays for what it lacks too.

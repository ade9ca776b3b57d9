# When Tallies are sent

**Problem.** [A tester found](independent-check-of-lines.md#what-tallies-cost) that Tallies doubled a door's packets for light calls, and added 40 to 50 ms to a busy client's p99.

**Choice.** Both cures are in the door alone (7a55a525), so all three clients gain and no frame changed.

- A probe that follows undecided frames gets its Head in one write with their Tally. The Head waits 40 ms, and then for the door's next tick at most. Clients allow it 100 ms.
- A busy stream that has once had to probe gets Tallies unasked, while it stays busy. They come once a tick, or once in an eighth of the feed's lag if that is longer.

These are two alternating runs of Go Streams for 5 s, against five operators with a tick of 20 ms. All shared three cores of a busy Zen 5. No receipt was marked or missing.

| Load | Figure | 0.6.0 | Before | After |
|---|---|---|---|---|
| 300 clients with one call a second | Packets from the doors for each call | 5.1, 5.1 | 11.0, 11.2 | 6.1, 6.1 |
| One client with 200 calls a second, 0 to 25 ms from the operators | Median, in ms | 58, 56 | 78, 80 | 54, 60 |
| | p99 | 96, 86 | 127, 143 | 72, 86 |
| | Packets for each call | 3.0, 3.0 | 3.3, 3.2 | 3.8, 3.6 |
| The same, 0 to 10 ms away | Median | 36, 33 | 38, 41 | 32, 38 |
| | p99 | 59, 50 | 74, 67 | 44, 67 |

The packet that remains over 0.6.0 is the receipt, which no longer doubles as the only answer of its door. The tester's row with long links between operators was not run again.

| Rejected | Why |
|---|---|
| A flag on the call | A client sends the same bytes to all, and a door of 0.6.0 would refuse them. It would also take a change in each client. |
| A Tally unasked for every light call | Clients that never use them would cost a write each. |
| Early Tallies for every busy stream | In one region that is up to 48,000 writes a second for 240 makers, whether they need them or not. |
| Holding the Head until the decision, however long | A slow core would look like a hung door, and its clients would all move. |

A decision used to be a letter to the stream's outlet, with a lookup by name. It is now 32 bytes in a list that the outlet applies after its letters. That and the cures took the outlets from 1.6 to 1.3 µs a frame.

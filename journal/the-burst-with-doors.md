# The burst with 100,000 clients

**Problem.** With 100,000 clients over eight door processes, `tidelab solo` took about 7 of its 8 cores at 150,000 tx/s, and collapsed as soon as the burst began. **It still did, on an idle machine,** which [turned out](reading-first.md) to have no IFMA.

**Method.** Builds took turns three times on an otherwise idle virtual machine of 32 cores, with the checker. Phases lasted 4 to 12 s, and the last always overloaded the operator, so **no run passed**.
Where fewer than three figures stand, the other runs were ended for time while being checked. A \* marks a run in which the host took processor time. Profiles are from another machine, which was shared.

## Where the time goes

In cores, from one profile of 400,000 tx/s that held, with both of the removed changes below.

| Doors, 3.3 | | Core, 3.3 | |
|---|---|---|---|
| Reading sockets, with TLS | 1.1 | The voting goroutine | 0.55 |
| Signatures, at 2.2 µs each | 0.86 | Peers' links | 0.53 |
| Receipts and the feed | 0.4 | The collector, with its write barriers | 0.5 |
| The link | 0.25 | Order; doors' links; seal | 0.46; 0.44; 0.2 |

Signatures are at their floor of 2.1 µs. A frame's read takes about 8 µs, which is the bare loop's. The voter's time is flat: a quarter each for releasing and for arrivals, and a fifth for segments. Nearly all of it is cache misses.

## Steps

| Change | Clients | At 150,000 tx/s, before | After | Verdict |
|---|---|---|---|---|
| A segment that waited is hashed on the Find stage (bc07cb4), and a turn's frames are warmed in stages (fafe0c2) | 100,000 | Voter 71\*, 42, 45% | 45\*, 42, 37% | Kept. The ranges overlap. The profile shows the hashing gone from the voter, where it was 11% |
| Credit is told by sixteenths, no pulse repeats the last, a door uses its buffers again (74388b1, 6e78e8f), and doors have a low priority (334ca5d) | 100,000 | 6.76\*, 6.88, 6.73 cores | 6.57, 6.44 | All but the priority kept. Timed together, and on two different occasions, with other changes between. The doors' collectors fell from 0.25 cores at 150,000 to 0.08 at 400,000 |
| The poller rests 0.5 ms between passes, and dates frames by the kernel's time (82e9159) | 100,000 | 6.76\*, 6.88, 6.73 cores | 7.06\*, 7.05, 6.95 | Removed |
| The same, with the low priority | 100,000 | 6.57, 6.44 | 6.56 | |
| The same, in one process | 12,000 | 4.75, 5.16\* | 4.85, 5.00, 4.44 | |
| Two more prefetches for each release, and numbers encoded with no branch | `BenchmarkLanes` | Voter over links: 0.71, 0.68, 0.72 | 0.76, 0.75, 0.67 | Not kept |

At 0.01% loss one of 240 makers is stalled about half the time, and about half of all segments wait for a frame. So that path is no exception.

On the idle machine every build refused some of 220,000 tx/s from 100,000 clients, and some of 300,000 from 12,000. In the two best runs of the latter, the voter was 42% busy.

## The two machines disagree

On the shared machine, with the resting poller and the low priority together, **400,000 tx/s from 100,000 clients held for 9 s in two runs out of two**. It took 6.1 to 7 cores and 3.8 GB, and the voter was 57 to 82% busy.
In the first, one generator's p99 over each 2 s was 690 to 870 ms. Neither was checked. With the priority alone, the one run collapsed.

The same build needs 4.1 to 4.3 cores for 150,000 there, and 6.6 on the idle machine, while the voter is about as busy on both. **The cause is not known.** Waking an idle virtual processor may be dearer, but the resting poller should then have gained.
Both changes were removed, since only the idle machine's runs were controlled. A low priority also lets any busy neighbour starve a door, and the kernel's times need care in what a client can backdate.

## Wrong guesses

- I took waking two threads for each frame to be the doors' largest waste. Removing that changed nothing that could be measured.
- I expected a low priority to protect the voter on the idle machine too. At 220,000 tx/s it was 55% busy, and 3 to 6% were still refused.

## Not built

- **Entries without pointers.** They are about half of what a collection follows, so about 0.25 cores. Numbers in their place reach into the ledger, and hidden pointers need a rule that keeps runs alive after their release.
- **Leaving dead slots in the pool's table,** to sweep later. It would save a tenth of the voter, by arithmetic, and double the table.
- A larger room, a cheaper tick, and less memory for a connection. Half of its 9 kB is two buffers that crypto/tls keeps from the handshake.

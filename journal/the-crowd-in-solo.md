# The crowd in solo: cold connections, a fixed split, and then memory

**Problem.** With each of 90,000 clients on its own TLS connection, `tidelab solo --cores 8` ordered 84% of the makers' step and 25% of the one that is half retail. Both should be ordered whole, at a p99 of 1 s.

**Result.** The makers' step is carried. The retail step is carried only with more than solo's 4 GiB. Neither was run on eight quiet cores with IFMA for this entry.

## Method

The full-size runs were on a Zen 3 of 32 cores **without AVX-512**, whose signatures cost about two cores more, so the operator had 9 or 13. A process there may open 20,000 files, so the crowd came through eight separate doors. The step lasted 7 s. Retail was scripted, since the real senders take 38 µs a call, which is more than the lab had left.

| Three alternating runs each | c71484c8 | c3cfcab8, with all the speed work to then |
|---|---|---|
| `crowd.json` on 9 cores | 58, 71, 87% ordered | All, at a p99 of 834, 711, 694 ms |
| `crowd-retail.json` on 13 | 31, 31, 29% | 70, 75, 67% |

| `crowd-retail.json` on 13 cores, at a9ab539c | Ordered | The core's live heap at most |
|---|---|---|
| 4 GiB for all, of which the core has 2.1 | 60, 64, 56% | 1.3 GB |
| `--memory-mb 5248`, of which it has 3.0, its default with doors | All, at a p99 of 770, 756, 768 ms | 1.8 GB |

## What a frame costs a door

This is `test/ingress --rate 27000 --single 85` on one core of a busy Zen 5, which is one of the eight doors. The parts are from one run of `perf`, after the change below. The limit is what the kernel and the signatures take, since nothing that we found spares those.

| Part | µs a frame | Limit |
|---|---|---|
| Checking and handing over | 8.9 | 5.9, the signatures |
| Reading: `recvfrom` with its acknowledgement, epoll, and the pause | 3.5 | 3.5 |
| Decrypting, parsing and the tray | 2.8 | About 1 |
| Writing | 3.8 | 3.0, of which loopback's delivery to the client is half |
| The link to the core, and the rest | 2 | |

So a door is within 1.6 times that limit. A connection keeps 9 KiB, and two fifths of that are two buffers that `crypto/tls` keeps from the handshake.

## The changes

**Fetching a stream's state during its read (e7e3368f).** A read visits seven objects, each found through the one before. [An earlier try](sums-and-batches.md) fetched only ours, and gained 1%. Now the addresses inside `crypto/tls` are found once, by reflection, and all are fetched just before the system call, which hides them. They are hints that nothing reads, so this leans on no promise, and a test notices if a release of Go renames one.

| Three alternating runs | Before | After |
|---|---|---|
| The door, µs a frame | 22.0, 22.1, 20.4 | 20.8, 19.9, 18.7 |
| From the read to the tray, by the profile | 4.9, 4.2, 4.6 | 2.3, 3.0, 1.9 |

The other two change only how solo sets the operator up, and the first table includes them.

**Doors share the cores (d53dc7d2).** With IFMA they had a fixed half, and they do three fifths to two thirds of the work. Even against a split of two thirds, sharing ordered more in each of three overloaded pairs: 295,000 a second against 220,000, 162,000 against 133,000, and 243,000 against 142,000.

**Doors get the memory that they use (94cc3bb3).** Eight had 2.6 GB for 1.1 GB alive, which left the core 1.4 GiB. They now have 1.9 GB. That was not timed by itself, and was not enough.

## What stands in the way

- **Memory.** A core admits less as its live heap goes from a half of its memory to two thirds. At 206,000 bundles a second that heap grows for several seconds, to 0.6 of the memory in both rows above. So it sheds at a lag of 370 ms with processors to spare, and even 3 GiB leaves little margin. In a smaller run the largest parts were the log's newest bytes, bodies, their drafts and peers' segments.
- **Writes that are not receipts.** At an eighth of the size a door made 7,200 writes a second: 1,000 receipts, 2,400 lone Tallies, 2,300 Tallies with Heads and 1,500 lone Heads.
- **Solo understates those.** A light client sends a probe with every call, to every operator, and gets a write for it. In solo 20 of 21 calls ask for no receipt, and so carry no probe. By count a real crowd adds up to one write for each light call, at 10 µs or more each. That was not measured.
- A real Go client writes a call and its probe together. The lab writes them apart, which costs the door a few percent more reads.

| Not built | Why |
|---|---|
| No early Tallies for a stream whose probe came with its call | A busy client's late probe also shares a read with a call, so it needs a threshold of rate too. It would save about 0.2 cores in solo, and little with real clients. |
| io_uring | The kernel's time is in the sockets' cold memory and the acknowledgements, not in entering it. Many containers forbid it, so it would be a second path. |
| A filter before the table of watches | Matching is 0.8% of an operator, and it would save half of that. |

**Wrong guess.** I took the retail step to be short of processors, and spent the first hour on the door's microseconds. The first line of the log that says `shedding` had a usual lag and a short wait at the doors all along.

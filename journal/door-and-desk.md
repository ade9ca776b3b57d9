# A door and a desk, in place of the gateway

## The problem

The gateway gave each client two goroutines, and each frame its own signature check, ticket and turns at three global locks. With the vector verifier already in place,
a frame of one transaction cost it 42 µs before any socket work, and the crowd sends 135,000 frames a second. Idle clients got Heads. Four streams could fill
the table of watches, two slow readers held both exports, and nothing charged for lookups or empty frames.

## What it costs

`BenchmarkIntake`, from the read to the backend, on one core of a busy AMD EPYC. The new figures use 16,000 streams and rounds of 1,024 transactions.

| Transactions in a frame | Gateway, µs each | Door and desk | Of which signatures |
|---|---|---|---|
| 1 | 41.7 | 4.7 | 1.9 |
| 16 | 8.2 | 2.9 | 1.6 |
| 256 | 4.0 | 2.7 | 1.6 |

So without signatures a frame costs about 1.7 µs and a transaction 1.1, against budgets of 3 and 1.5. A round makes 6 to 8 allocations, one of them the bodies' buffer.
Most of the 1.1 is the two hashes and admission.

One `tidelab solo` of the crowd, with 12,000 TLS clients, phases cut to 15% and 8 cores, on a machine with a load of 40 to 60 on 32:

| Offered, tx/s | Frames a second | Cores | p99 | Refused |
|---|---|---|---|---|
| 75,000 | 27,000 | 2.1 | 584 ms | none |
| 150,000 | 57,000 | 3.7 | 1,016 ms | none |
| 400,000 | 124,000 | 5.4 | a miss | 85% |

The burst **failed**, and broke promise 4. Admission began to shed with the processors 91% busy and 461 ms of queueing, and the voting goroutine was 82% busy over the phase. The door also refused frames
unchecked, and 0.6% were late. What a door refuses never reaches the pool, so the core must fetch it, which may feed the collapse. That run did not tell refusals for time from those for credit; two counters now do.
Three other runs, at loads of 55 to 165, failed earlier. The burst has yet to be measured on a quiet machine.

Five local operators, before and after this change, side by side at a load of about 150, three runs each:

| | Before | After |
|---|---|---|
| HTTP submission, p50 ms | 51, 45, 34 | 53, 52, 38 |
| 20,000 tx/s in merged frames, p50 ms | 200, 46, 42 | 227, 45, 48 |
| Lookup, p50 ms (two runs finished) | 0.60, 0.60 | 0.59, 0.67 |
| Replay, thousands a second | 380 to 1,180 | 600 to 1,370 |

Submissions were slower in all three. The two extra passes between goroutines are the suspect, since each waits for a processor on such a machine.

## Decisions

**Admission, watches and proofs are in the desk**, though the design had them in each door. An account's rate is then counted once for an operator. Refused frames must
reach the pool anyway, in case peers list them. And a door that matched receipts would need the whole feed, 35 MB/s. This was reasoned, and the other way was not built.

**The merge sorts by the door's stopwatch, and makes stamps last.** Stamping each batch with "now less age" as it comes adds the link's jitter to every stamp, and can swap
two frames of one connection. The desk keeps the least lead that it has seen of its stopwatch over the door's, lets it creep up by 200 ppm, and converts when it lists.

**A door holds the lane for at most 100 ms.** A pulse in the crowd brings about 23,000 transactions in 25 ms, so a few milliseconds would make honest frames late, and a late
stamp is worse than a late frontier: the operator's report is then false. A healthy door holds it only as long as its checks take.

**Proof has a price that rises.** A fixed number of good signatures cannot suit both sides: at 64 a retail client is unproven for minutes, and at 1 a forger buys a batch of 2,048
with one signature. So the price is 1, goes to a batch's worth when a proven stream forges, doubles each time after that, and halves every 2 s. Makers stay proven throughout.
A stream changes class only between cuts, and its new batch waits for its old one, so order holds and no batch waits for itself.

**A repeat is charged to the address only if that address sent it before.** The first plan charged every repeat to the stream and the address. Then anyone who outran a trader's
frames to a far door could get the trader paused. The stream's own budget covers the largest maker even if all its frames are repeats.

**An address has a budget only while the door is over its own.** A fixed one would slow a lone replay or a busy relay on an idle node. Reads of the archive likewise
rest only while there are traders and the processors are crowded, which the desk tells by how late its own tick is.

**A door never skips a repeat.** It would save about 2 µs each, and need confirmations that a restart of the core voids.

**Heavy streams are paused first, and refused second.** A pause delays only the stream's own frames, but makes their stamps late without anyone counting. So it is used up to
15 ms of checking for each stream, which is what keeps one bulk sender from being refused. Refusals begin when frames have waited 40 ms and there is the work to explain it.

**Readiness is not broadcast.** A Head to 100,000 idle streams is a second of writes at each flip, just when the node is in trouble. A quiet stream hears of an outage with its first
refusal, and of its end if it heard of its start.

**Watches are shared by what is still free.** A stream may hold half of that, so the table never fills, and nobody needs to know how many streams there are.
The first stream to have a transaction admitted uses a part of its own. Later copies do not, or replays on many streams would fill that too.

## What the simulator found

- With slow checks and a small limit, the pause threshold fell to zero and a stream with nothing in hand was never read again. It lost a probe in 1 seed of 600.
- For up to 50 ms after an operator catches up, admission is still shut. Its Heads say so, and the simulator's test of "back" now asks the desk.
- Memory grew from seed to seed, once to 117 GB. Two `sync.Pool` fields kept each finished run alive until the next collection but one, and at a GC percent of 800 that compounds.
  Without them the live heap stays between 110 and 260 MB over 240 seeds.

## Not solved

- A paused stream's frames wait in the kernel, and are stamped when read. `tidewater_late_frames_total` does not see that wait.
- The window bounds what waits for the replica, not the lane's room. Its slow start is over in a few turns, so the level, not the window, meets a storm of retries.
- A stranger can hold connections to a reserved door, and replay its members' transactions there within a stream's budget.
- An HTTP submission passes between goroutines twice more than before.

# Closing the simulator's findings

[The large sweeps](simulator.md) left one failing seed, a missed target and five suspicions. Each fix below has a named test that failed without it.

## A restarting lane and second signatures

A lane that restarts left out every transaction whose ID had a position. A block could still take the old chain, and a second signature
was then pending with no body anywhere.

| Option | Verdict |
|---|---|
| List everything again | After a join that is the whole backlog: 100 listed for 50 transactions in the test. |
| Hold the bodies in memory until the new chain is final | A crash loses them once the log's mark has passed. Not built. |
| **Ask the order's stage which references were output, and list the rest** | Exact, and the lookups are off the replica's goroutine. |

Reading it showed a second fault: the position did not have to be final. If its block lost, the lane had dropped its testimony on a pending pair.

## Resuming within 5 s

My guess was backoff that survives an outage. None of the slow seeds that I read showed that. Nearly all had f operators dead and the quorum waiting for a laggard.

| Cause | Cost | Fix |
|---|---|---|
| Blocks that came at a trickle counted as progress. | 4.5 s | Time with both stages idle adds up towards a join. Crediting each block with the time that it covers missed a trickle at twice real time. |
| The trickle itself: every second request names one block's segments by hash, and always went to the same peers. | Three honest leaders | Those peers are asked for what follows too, except at the end of the lane, where links may be full. |
| A checkpoint that f or fewer offered was tried only after 2 s. | 1.5 s | 0.5 s. |
| A dead leader's silence counted from the end of the grace after a start. | 1 s | It counts during the grace. |
| A laggard took its own stalled lanes for load. | Up to 2 s | Only its own ticks give slack while it lacks final blocks. |
| A stranded lane that the watermark needed restarted only after the ledger had caught up. | 1 to 2 s | A short one restarts at once while the watermark is late. Doing so always listed backlogs again. |

| | Seeds | Resumed: p50 | p99 | Longest | All back: longest |
|---|---|---|---|---|---|
| Before | 4,952 | 0.6 s | 3.2 s | 7.4 s | 57.4 s |
| After | 26,182 | 0.6 s | 2.8 s | 4.8 s with no twins, 5.6 s with | 21.0 s |

The second row leaves out two seeds that failed: the halt below, and one that took 5.4 s. In that one, which is **still open**, the quorum needed an
operator that had timed out several views ahead. The others blamed each leader in turn and so ignored its request for a renewal. Granting
it while they blame could keep a lying leader in its seat, so I left it. With the halt fixed, none of another 6,885 seeds failed, though one took the whole 5 s.

The judge now demands 5 s, and 2.5 s more for each key that twins still run: each may lead in turn, or spoil an honest leader's view with a lane from
the future. What is left of the worst case is 0.7 s to connect, 1.5 s before a laggard gives up replaying, and about 2 s to join and catch up at a round trip of 230 ms.

I also cut the limit for all to be back to 60 s, and had to restore it: an old disk that nobody could expose forks its lane, and is benched for a minute.

## The suspicions were all real

| Suspicion | What the test showed | Fix |
|---|---|---|
| Eight checkpoints without a certificate | With one operator away, one liar that withholds those commits **halts the network for good**. | After eight, operators commit only checkpoints. Keeping more would only move the limit. |
| A pruned tip above the watermark | Voters that hold it wait for ever on an honest leader's block. | The leader assumes the worst of up to f such tips. Ignoring tips that did not move would let a leader dodge the acks by moving them in turns. |
| A lost final record | The export lacked two blocks. | The checkpoint's record stands in for it, which mends old logs too. |
| Prepares after a timeout | The judge did not look. | It does, and catches the rule's removal in 7 of the first 30 seeds. |
| The ration of renewals | A third lost disk waited over 30 s, and at 13 operators output could stand still meanwhile. | [20 s at most](rejoin.md), and no wait then. |

A fresh seed found one more **halt for good**. When the last checkpoint has no certificate, an older one is on offer, but a restart kept only the last one's pending
bodies. They are now logged again and pinned. Such a start rebuilds the ledger twice.

## Saying that stale disks have halted the network

An operator that asks for a renewal and has sent no timeout is stale. My first rule believed one request, and the judge caught a false alarm within 7,000 seeds:
after a restart the request can come before the timeout. It now has to stand for two resend intervals.

## The last sweep

At 4a8b654, 105,020 fresh seeds passed and none failed. Receipts resumed after 9.6 s at worst. The judge allows that only where twins still run, so the
plain limit of 5 s is not met with twins.

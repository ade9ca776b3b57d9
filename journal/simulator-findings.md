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

The second row leaves out two seeds that failed: the halt below, and one that took 5.4 s. In that one the quorum needed an
operator that had timed out several views ahead. The others blamed each leader in turn and so ignored its request for a renewal. [It was fixed later](#the-tail-of-resumption). With the halt fixed, none of another 6,885 seeds failed, though one took the whole 5 s.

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
plain limit of 5 s was not met with twins.

## The tail of resumption

I could replay neither the 5.4 s nor the 9.6 s seed. So I ran 14,504 fresh seeds with twins, whose worst took 4.8 s, and read the slowest
with each operator's timers in the trace. I had blamed lying leaders. In the slowest seeds at the default tick, the leaders that failed were mostly honest.

| Cause | Fix | In its named test |
|---|---|---|
| An operator that had timed out past a view asked for a renewal up to two resend intervals after entering it, as repeating its timeout started the wait again. By then its peers blamed the leader and ignored it. | It asks after 100 ms. Granting a renewal while blaming could keep a liar in its seat, and was not built. | A pause of 2.3 to 3.1 s became 1.1 to 1.6 s. |
| It waited six intervals for f+1 leavers to be followed, though one had died and told nobody else. | Only leavers that are heard count. | 2.4 s became 0.8 s. |
| A new leader built on blocks that few had seen, and its voters fetched each in turn. | It stops at a block that more than n-q left unprepared. | 1,014 ms became 658 ms, after a partition with a dead leader. |
| A twin restarts its lane towards some peers and goes on with the old chain towards others. Each old segment put off, by 40 ms, the request for what a block needed, so at a 20 ms tick it never left. | In `internal/lane`: growth puts a block's request off for 250 ms at most. | Seeds of 3.4 to 4.8 s took 1 s or less. |

| Seeds 8,000,000 to 8,009,999 | p50 | p99 | Longest, no twins | Longest, twins | Over 3 s | Rewinds |
|---|---|---|---|---|---|---|
| Before, at 7579692 | 0.4 s | 2.8 s | 4.2 s | 4.8 s | 35 | 367 |
| With the first three fixes | 0.4 s | 2.8 s | 4.2 s | 4.0 s | 32 | 411 |
| With all four | 0.4 s | 2.8 s | 4.2 s | 4.0 s | 31 | 399 |

So only the far tail moved. Rewinds rose, in 87 seeds against 78: that may be chance, or a leader that lost some prepares and inherits too little.

What is left has two causes. One is a laggard that the quorum needs: 3 to 4.4 s to connect, give up replaying, join and catch up. The other is
[faulty leaders in a row](../internal/core/consensus/README.md#lying-leaders-in-a-row), above all after an outage of under 2 s, which leaves as much slack as an overload does. Dropping
the slack at a change of leader would shorten that, but could depose one honest leader after another under load, and I did not try it. With that slack one faulty
leader can cost over 2.5 s, so the judge's allowance for twins stays.

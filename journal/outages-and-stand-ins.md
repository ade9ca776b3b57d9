# Long outages, stand-ins, and transactions that come to nothing

Three faults of 87afc58 had one shape: a lane that no block was taking, and nothing that said so.

## Outages

A halted network went on sealing ten empty segments a second. All had to be fetched and cut afterwards, 256 to a block.
At 32,768 a lane stopped, so it counted as silent, no quorum was heard, and a leader that was away was never blamed.

| Option | Verdict |
|---|---|
| Count a full lane as heard | Ends the halt, but recovery still grows with the outage. |
| Stop a lane once a fixed number of segments wait | The frontiers stop too, so a leader that proposes empty cuts never lags enough to be blamed once patience has doubled. |
| Stop a lane while no quorum is heard | Lanes still fill when all are heard and votes are lost. |
| **Space empty segments by a sixteenth of the wait so far, with pulses between** | Chosen. The count grows as the logarithm of the outage, frontiers stay within a sixteenth of it, and the cause does not matter. A full lane sends the same pulses. |

Only the last was built; the others were ruled out by argument. A pulse counts only if the receiver holds the whole lane, so "heard" means what it did.
It costs one more round of finality after a long outage, since the first block's frontiers are old.

Simulated time until a new receipt, with 5 operators, a 100 ms tick and the first leader down for good (`lab/sim/outage_test.go`, which looks every 200 ms and gives up at 5 s):

| Outage | 20 s, before; after | 20 minutes | 2 hours |
|---|---|---|---|
| Split, two and two | 1.4 s; 1.4 s | over 5 s; 1.8 s | halted; 1.8 s |
| A second crash | 0.6 s; 0.8 s | over 5 s; 0.8 s | over 5 s; 1.0 s |
| Votes are lost | 0.4 s; 0.4 s | resumed, but kept memory; 0.4 s | halted; 0.4 s |

**A second halt** turned up only when the test was tried with 13 operators. There, as with 21, a quorum is smaller than n-f. With f+1 down, blocks went on becoming final
under a watermark that stood still, so none took a checkpoint. After five minutes those who returned were 2,400 blocks behind, too far to replay, with no checkpoint to join from, and the watermark needed them.
The leader now proposes nothing while its lanes cannot move a watermark that is 2 s old. Receipts resume 1.2 s after ten such minutes. The seeds use 5 or 9 operators, where the two numbers are equal, so they could not have found it.

By reading, two gaps remain, and both need a lying leader during or after an outage. Voters still accept such futile blocks. And a leader may work off a backlog at 1.5 times real time, though most of it is empty.

## Stand-ins

A stand-in restarts the lane at a greater height. The first process, on waking, wrote below the final tip, where its segments did not even count as open, so the lane was never found stranded.

Restarting the lane would have been enough for liveness, but the process also does not know what the stand-in voted for. That is just what a stale disk is, so it goes through the same exchange and renewal.
It waits until the other's lane has stood still for 3 s, or two live processes would displace each other for ever. The price is a stale disk's: it needs q other operators to come back.
Apart from that, readiness now asks directly whether blocks take the lane, whatever the cause.

The simulator's twins set `SharesKey`. Without it one twin would fall silent, and the seeds would stop testing double votes.

## Admitted, and never ordered

A watch ended with `expired`, but most streams ask for no receipts and have no watch. A listed transaction can be lost in four places: a restart leaves it out, a cut takes it too late, the ledger abandons it, or a join skips its fate.
So none of them sends the refusal. The replica follows each admitted frame, and refuses what a final checkpoint shows dead. Every simulated run now demands a position or a refusal.

The first version asked the ledger for the positions of expired transactions. It forgets those, so 206 refusals went out for 160 short-lived transactions that were all ordered. Hence `Tx.Output`.
After a join the replica really cannot know, so the gateway looks in the archive before it says `expired`.

## Two suspicions

- **Liars choose to seem nearest.** True. Five could hold a block's bodies up for 1.9 s. Each try now asks twice as many peers, which makes it 0.5 s. Ranking by measured round trip is the real cure.
- **One fork ends a lane's right to be in cuts for good.** True, by reading, but no answer is wrong: honest leaders take the lane after its bench, and an operator that a liar leaves out is not ready.
  A timer would let voters and the leader disagree on what a cut owes. The right must come back at a point in the agreed chain, or acks must name hashes.

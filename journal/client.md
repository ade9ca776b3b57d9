# The client: one frame to all, receipts from one

All figures come from a 32-core machine that other builds and tests kept at a load of 15 to 25. Each is one run.

## The problem

A client must send to all 21 operators, because a position is fair only if they all stamp the transaction at about the same time. Receipts are the
opposite: any one operator's will do, since they are proofs. But the one asked may be among the five faulty, and a withheld receipt counts against p99 like a lost one.

## Whom to ask for receipts

| Option | Cost | Under a withholder |
|---|---|---|
| Ask f+1 = 6 | Six times the proofs to build, send and check, always | No delay |
| Ask one, and another after a fixed time | One proof | The timer must exceed the slowest healthy wait, so each miss passes 1 s |
| Ask one, and another once f+1 heartbeats show an agreed time past the arrival | One proof | A heartbeat (250 ms) at most and a round trip, once; then it is avoided |

I built only the third; the other two rows are arithmetic. It compares against the operators' median clock, which heartbeats carry, so the client's own
clock does not matter. A second request is cheap, so it is made on mere suspicion. Blame is stricter: an operator is avoided only if the position was already
final when the doubt arose. Otherwise lost races would push a client away from all its near operators.

## What a send costs

A scratch harness sent 200,000 transactions of 234 bytes at 100,000 a second to 21 stand-in operators in another process, which gave real certificates and proofs.
This is the client's processor time, without signing:

| Transactions a frame | 20 | 100 | 1,000 |
|---|---|---|---|
| Microseconds a transaction | 16.7 | 9.3 | 7.4 |

At 100 a frame, 43% is the kernel's write, and 15% is checking proofs and certificates. So frames matter more than anything in the client's code. `Send` never delays
a frame, and `Submit` leaves 0.5 ms between frames, which costs an idle client nothing. The WebSocket library writes every 4 KiB, so connections are corked.

The first version of that harness decoded every frame at all 21 stand-ins under one lock, and its run ended in timeouts. `BenchmarkClientCost` uses real operators, at 20,000 a second:
with five it gave 17.7, 10.8 and 5.4 microseconds for frames of 10, 100 and 1,000. With 21 on six shared cores more than half of the transactions failed, so those figures mean nothing.

## Retries and refusals

Sending again after a short timer doubles the load on a network that is merely slow. TCP does not lose frames silently, so the client resends early only when
its connections say that f or fewer operators can have the frame, and otherwise after 3 s.

My first version had a mistake, which I saw when a test that kills all operators reported refusals. A transaction admitted just before an outage is sent again 3 s
later, all operators refuse the copy because they are behind, and the client reported a refusal for a transaction that would be ordered. Now an attempt that f+1 operators were sent and
did not refuse makes later refusals moot.

I expected "expired" from f+1 operators to be final. It is not: one operator may have reported the transaction in time, and no certificate says what is still
pending. So only faults that the client can check for itself are final. A proof of "never" would need the result to commit to the oldest pending expiry.

## Two hashes for a genesis

The network ID leaves out addresses, so that an operator can move without voiding receipts. But then an assembler could swap in its own client URL, and see
transactions first, while everyone's network IDs matched. So the ceremony compares a second hash that covers the addresses.

## How long Submit gathers

The published rates need frames 8 ms apart: at 1 ms, 21 machines did not hold 75,000 tx/s. `Submit` gathered for 0.5 ms, and skipped even that when calls were waiting.
It now always keeps the gap, and `Config.Gather` sets it. The default stays, since 8 ms would delay a maker's cancel by up to that much without its asking.
A gap that grows with the load was considered and not built, for the same reason. Neither change was timed.

# The peer mesh

## The problem

Votes must not wait behind catch-up, a sender must never block on a slow peer, and the layers above must learn of every loss so that they can resend.
Only the chosen design was built; the alternatives below are reasoning.

## Choices

**Three TLS connections a pair, not one multiplexed.** On one TCP stream a lost bulk packet holds up the votes behind it, whatever the framing. QUIC avoids that, but the
measurements taken before the project began put it at three times the CPU per byte.

**Two-way connections, dialled by the lower number.** One-way connections need no rule for who dials, but a request can arrive before the connection for its answer exists,
and nobody is told that the answer was lost. That would bite the exchange that every start depends on. Two-way ones give both ends the same `Connected` event, and halve the sockets.

**A full queue ends the connection.** Dropping messages and carrying on would make a second kind of loss, with no event. Now there is one rule: no gaps between two `Connected` calls.

**Silence is counted in heartbeats, and only while waiting on the socket.** With read deadlines, a process that was frozen for 3 s would wake and drop all 60 connections,
and a handler that blocks for back-pressure would look like a dead peer.

**A full door evicts.** Refusing newcomers at the limit on handshakes would let anyone lock the operators out with 127 idle sockets. The oldest handshake of the busiest address goes instead.

**A flood is slowed by counts, not by time in the handler.** Time would be the truer cost, but on an overloaded machine it would throttle honest peers too.

## Cost

`BenchmarkStream`, both ends on two cores of a shared machine, one run: 1.2 us a message at 200 bytes, and 690 MB/s at 16 KiB.
Cubic is the default on the strength of the earlier measurements (p99 73-93 ms against BBR's 75-236 ms at 50 MB/s). I did not repeat them.

# An event loop for the crowd's sockets

## The problem

The crowd is 100,000 TLS clients and 135,000 frames a second. A goroutine for each client costs 42 kB, which is the operator's whole memory,
and 21 µs a frame, which is a frame's whole budget before anything is done with it.

## The readers

Frames of 217 bytes, 135,000 a second, 41% from 10,000 cold connections, over loopback, on 8 cores of an AMD EPYC. Medians of three runs of 2 s.
The machine was shared and busy (a load of 20 to 60 on 32 cores), so differences under 2 µs and all tails mean little.
The figures are the receiver's CPU. Loopback charges the kernel's receive path to the sender: add about 4.8 µs.

| Reader | µs a frame | Idle connection, kB | |
|---|---|---|---|
| TLS: a goroutine each, coder/websocket | 20.9 | 42 | |
| TLS: a bare epoll loop | 7.2 | 8.1 | The floor: one thread, no handshake, checks or limits |
| TLS: nbio, one poller, handlers inline | 7.4 | 10.3 | Uses its own fork of crypto/tls |
| TLS: this package, with a poller for each of two loops | 10.0 | 9.2 | Commit 8acbac7 |
| **TLS: this package** | **9.2** | **9.1** | 6.9 to 9.3 with 5,000 connections |
| TLS: its portable twin, a goroutine each | 25.5 | 13.6 | |
| Plain: gnet | 7.4 | 0.5 | No TLS or WebSocket handshake |
| Plain: this package | 5.7 | 0.9 | |

nbio is as fast, but we will not trust a fork with the cryptography. gnet has no TLS or HTTP. Both own the socket, and the lab must wrap it.
So the loop is ours, and gobwas/ws does the handshake, headers and masking. The program that measured all this is `lab/ingress` in commit 39154d8.

With the receive path, a frame costs about 14 µs, against a floor of 12. Single runs of this package, with TLS:

| | |
|---|---|
| 65,000; 30,000; 1,000 frames a second | 9.4; 14.5; 37 µs a frame |
| 14,000 idle clients | 0.29 µs a second and 9.0 kB each, without the kernel's 4 kB |
| A receipt of 2 kB, answering each of 30,000 frames a second | 8.4 µs more |
| 1 MiB in; 4 MiB out, on one stream | 0.9; 1.3 GB/s (2.9; 2.8 without TLS) |
| A handshake, with Go's default key exchange | 0.7 to 1.0 ms |

`go test -bench . ./internal/door/socket` repeats the bulk figures.

## Decisions

- **One goroutine polls for all the loops.** I first gave each loop its own epoll, expecting more loops to cost nothing. One, two and three loops took 6.8, 10.6 and 15.0 µs a frame:
  a reader that is seldom busy sleeps after every frame, and waking costs more than reading. Now a loop is only a lock and a buffer. A pass is spread over several goroutines
  when 24 streams are ready, or the last pass took 250 µs. Thresholds of 64 and 600 µs were up to 3.5 µs cheaper in three pairs of runs out of four, and in the two quiet pairs stamped later.
- **The poller parks on its epoll descriptor, in Go's own poller,** so it holds no thread or processor when idle. At 1,000 frames a second it took 37 µs a frame, and the bare loop, blocked in `epoll_wait`, 105.
- **Every connection starts in net/http.** Keep-alive, routing and a late upgrade then need no parser of ours. A plain upgrade costs 160 µs, which is small beside TLS.
- **A wrapped connection has a goroutine that takes the loop's lock,** so all above the read is shared. It is dearer than the old reader (25 µs against 21), and so are its writes (21 against 11).
  Runs over the lab's shaped listeners therefore overstate a door's cost.
- **A turn is bounded by time, not only by bytes.** 64 KiB can be one message, ten thousand, or two thousand TLS key updates. A stream's quantum halves when its turn takes over 200 µs.
- **A handshake holds a turn only while it computes,** so silent ones block nobody. A third of the cores may do so at once, and time spent waiting for a turn does not count against the client.
- **Nobody is refused while there is room.** A limit for each address would shut out a proxy. When callers are full, the stillest one of the heaviest address goes. When streams are full,
  the heaviest address loses its newest, and only to a lighter address. Streams leave a sixteenth of the connections free, for health checks.
- **Bytes are shed by address, then by stream.** Closing the heaviest stream outright would let many small hoards push out an honest feed reader.
- **Hidden bytes count.** The kernel takes 512 KiB from a stream before it has any backlog, and crypto/tls keeps for good the buffer that its longest record needed. Both are charged.
  The totals are enforced by the sweeper, which is woken at once, so they can be passed for a moment.
- **Long messages reuse their room.** Allocating it held plain input to 650 MB/s.

## Not shown

- That a storm of handshakes leaves stamps alone. With 13,000 silent connections held, 20,000 streams opened in 10.0 s from the same address, in both runs that finished.
  But stamps at 65,000 frames a second were late by 12 and 84 ms at p99, against 1.5 ms with no storm, on a machine with a load of 60. That needs a quiet machine.
- More than 14,000 streams in one process: the machine allowed 20,000 files.
- Kernel receive buffers are not charged. A paused stream's may grow to 8 MB.

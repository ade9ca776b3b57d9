# A generator for the crowd

## The problem

Every earlier figure came from a few sessions that merged many traders' transactions, which no fair venue may do. The load
that counts is 240 makers and up to 100,000 retail clients, each with its own TLS connections and frames. Package `client`
takes three goroutines and several timers for each connection, and pings. At 21 connections a client, that would have
measured the generator.

## What was built

Package `lab/crowd` keeps clients on a few event loops. A handshake has a goroutine, because `crypto/tls` cannot pause in
one. After it the loop takes the socket, and TLS reads from and writes to the loop's memory. Loops poll every 0.4 ms and
never wait on a socket, so an operator does not pay for waking a client.

| Choice | Other option | Why |
|---|---|---|
| A client delays both directions | Each end delays its writes, as between operators | The operator needs no lab code on its sockets, and its CPU figure has no pacer for 100,000 connections. |
| 30 lines of epoll, and `gobwas/ws` for framing | An event-loop library | Not built. Each turn must run the delayed writes in time order on the goroutine that reads, and nearly all of the work is those timers. |
| One system call for each frame, even when behind | Merging what is due | Merging would spare the operator just when the load is heaviest. |
| An idle maker sends at once, and a busy one keeps frames 1 ms apart | A fixed grid, or a window from the first transaction | It is what package `client` does. By calculation it also makes the most frames: 70,000 a second in the burst, against 65,000 and 55,000. |
| Frames follow from the schedule alone | Frames follow from when the generator wakes | A late generator would send fewer, larger frames. |

The price of a second client is that it can drift from the real one. It differs today in three ways: it is overdue by a
fixed time and not by heartbeats, it does not pace its resends, and it takes its doors from flags and not from the operator.

## What it costs

400,000 tx/s for 10 s from 240 makers and 100,000 retail clients with TLS, in six generator processes, connected to one
operator. No operator could take that yet, so eight throwaway processes stood in for its doors. They gave real proofs and
certificates, and served no feed: **the feed readers' cost is not in these figures**. Single runs, on a 32-core virtual
machine that other work shared. Cores are the generators' processor time over 6 s of the burst.

| Step | Receipts asked | Cores | Late at p99, best to worst generator |
|---|---|---|---|
| Signing during the run | All | 18.4 | 35 to 168 ms |
| Signing ahead of the start | All | 12.6 and 11.0 | 16 to 52 ms, and 10 to 19 |
| The same | Of one client in 21 | 9.1 and 9.8 | 41 to 75 ms, and 12 to 18 |
| Memory taken before the start | Of one client in 21 | 9.1 and 9.4 | 7 to 12 ms, and 2.1 to 2.8 |
| The same | All | 9.8 | 2.4 to 3.1 ms |

The other work explains the pairs: the last two figures come from the quietest minutes. One more run, with over 80 threads
waiting for a core, was a second late. The
fall from 11.0 cores may also hold a faster check of certificates, which came meanwhile. The burst came to 126,400 frames a second, not the 135,000 that we had estimated.

- **Signing** took 20 us a transaction, which is 8 cores. All over 100,000 tx/s is now signed before the start, and kept
  without its payload in 124 bytes outside the heap. Reusing a nonce would make a signature nearly free, and the lab's keys
  are no secret, but that would be signing code of our own.
- **Lateness** looked like the Go scheduler's, and then like the collector's. A trace of slow turns showed both loops of a
  process stalling together for 10 ms, about every 40 ms, with no collection running. That fits the first touch of a huge
  page in a virtual machine, and taking the heap's memory beforehand removed most of it.
- **What is left:** about 2.6 cores to sign and assemble, 1.7 in `write`, and 1.1 because each of the six works out the whole schedule.
  Sifting the schedule's heap from the bottom, with half the comparisons, gained nothing and was dropped.

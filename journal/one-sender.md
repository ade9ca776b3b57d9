# One sender for the client and the crowd

## The problem

The lab's crowd had its own copy of the client's logic, because a client with two goroutines for each connection is too heavy to run 100,000 times. The copy drifted: it had no ordered streams and sent no Releases. So it could not show that those collapse the network.

## The choice

Package `client/sender` makes every decision, and has no I/O, lock, goroutine or clock. `client` drives it under a mutex, and `lab/crowd` from its event loops. Tests drive it with a clock of their own, so a stall of seconds takes milliseconds.

Adding the missing parts to the copy was the alternative. It was not tried, since the copy would drift again.

Three changes keep it light. A sweep returns at once while the oldest call is on time. The view of the network is kept between Heads. The best node is found in one pass, with no sort.

## The cost

Each figure is one run on a shared machine, against 5c5849b.

| Run | Before | After |
|---|---|---|
| Five operators, 5,200 TLS clients, 10,000 tx/s: p99 | 479 ms | 475 ms |
| The same: processor time of the whole run | 121 s | 126 s |
| 21 operators, 740 clients, 2,400 tx/s: the generator's processor time | 11.9 s | 13.0 s |
| The same: p99, and how late the generator was | 551 and 17 ms | 647 and 112 ms |
| `solo`, 8,240 clients, 60,000 tx/s: processor time of the whole run | 103 s | 102 s |

The 21 operators shared 14 cores with the generator, so its lateness there says little. Nobody has yet run 100,000 clients on this sender.

## Refusals

A refusal took a map lookup and a walk over all operators, for each operator that sent it. Refusals come in the order of their frame, so the sender now tries the next transaction first, and keeps who has answered as bits.
`BenchmarkRefusal` has all 21 refuse and be released. On a busy machine it took 9.2 µs a transaction, and 5.8 to 6.8 once the lists of Releases were reused. The old code was not timed.

With no window, at five times the peak, the generator was 185 ms late at p99. That is still more than its usual 10 ms.

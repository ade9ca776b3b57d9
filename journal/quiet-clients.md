# Clients that say nothing while they wait for nothing

## The problem

Both clients judged a node by its heartbeats, four a second on every connection, and the Go client pinged every 2 s. With 100,000 clients that costs more than the trading does.
But health, advice, the clock, the sign that a receipt is overdue and the sign that a connection is dead all came from those heartbeats. And a client knew one URL for each operator.

## How a silent connection is found out

| Option | |
|---|---|
| `TCP_USER_TIMEOUT` | Free, but a paused door's kernel acknowledges everything, and neither Node nor a browser can set it. Not built. |
| WebSocket pings | A browser cannot send one, and a pong says nothing of readiness, advice or the clock. Kept only to measure a busy link's round trip. |
| Ask a different second operator for each receipt | No new frame, but twice the proofs, and 20 transactions to go round. Not built. |
| **A probe: an empty Watch, answered with a Head** | Kept. Five bytes that every platform can send, and the answer renews all that the heartbeats gave. |

A probe goes with the 16th unanswered frame, or with a frame after 30 s of silence, so a client that trades every few seconds sends about 6% more frames.
A late receipt probes all operators, once for each attempt. Doing it every heartbeat would have a stall multiply the crowd's frames.
For the same reason only a Go client's oldest frame asks f+1 operators at once.

The 30 s are measured on both clocks, which covers a machine's sleep with no code to detect one. A probe can wait behind a large frame on a thin line, so each miss in a row doubles its time.
The price: a client that sends seldom does not notice that one door hangs until its next probe, and that operator hears of its transactions from its peers until then.

## Doors

Each client ranks doors, and a name's addresses, by a hash with its own seed, and puts those that failed last. It dials the next without giving up on the first, because a paused door accepts.
The list now comes before the first Head, so a client can move before it has written anything. It comes again after a change: at first it did not, and a client older than the second door never learnt of it.

A list lets a node name whom its clients call, which is why redirects are not followed. So a list cannot lead from HTTPS to HTTP, or from a public host to a literal private address, and a password never goes with it.
A name that resolves to a private address is not caught, unless TLS stops it.

The longest wait of any client, in ms, when the genesis's door fails at all five operators at once. Real processes on one machine, at a load of up to 150 on 32 cores. Every receipt was true and in the order of the calls.

| | Killed | Paused |
|---|---|---|
| Go, one run | 64 | 475 |
| Node, two runs | 166, 215 | 582, 743 |
| Chromium, eight and seven runs | 74 to 858 | 652 to 1,101 |

In Chromium the first version did not reach the other doors at all. Chromium delays each new WebSocket by up to 5 s, by how many the page has opening and how many have failed,
and dialling more doors made both worse. I did not measure that delay itself. Opening eight at a time, and making a plain call before dialling a door that failed, cured it.

## The wait after an outage

Operators now relay each lane in its own order, so I expected that the wait for all but f connections could go. With a call every 5 ms, three drops of the line, and the connections back 60 ms apart:

| | Calls that overtook the one before | Longest wait |
|---|---|---|
| No wait | 2 of 5,400 | 547 ms |
| **The wait** | 0 of 11,700 | 851 ms in the one run that logged it |

That is far fewer than the 30 of 700 in the earlier, similar test, but not none, so the wait stays. I did not find the cause of those two.

## Cost

A maker at 70,000 transactions a second, with a frame each millisecond, to 21 operators over TLS. Processor time for each transaction, with the receivers' reads, in three runs on the same busy machine:

| | µs |
|---|---|
| Before, with writes gathered under TLS: a record for each 4 KiB | 18.6 to 21.0 |
| **Gathered above TLS** | 12.5 to 17.2 |

Two thirds of the writers' time is now the system call and AES, on 350 MB/s. With five real operators and no TLS it is 9.2 µs, receipts included.

A replay goes at four times the speed at which its frames were made. A fixed rate is a flood from one client and too slow for another to catch up. At four times, a backlog is gone in a third of its own length.
The TypeScript client has no such pace, only its bound of 16 MiB unsent.

## Depending on the client

The module's path is no address, and the project has no one host to name in its place. A `replace` directive may point at any git URL, so the manual gives that, and a test runs its commands.

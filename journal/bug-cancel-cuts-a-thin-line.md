# A cancel cut its maker's healthy connections on a thin line

| | |
|---|---|
| Found by | A model tester of [the redials](cancels-through-any-stall.md), on real processes. No release had it. |
| How it showed | A Go maker with an uplink of 100 kB/s sent 50 kB of quotes to five operators, and then a cancel. It dialled 15 times, its quotes failed, and the cancel took 6.0 s. The client of 0.7.0 had all ordered in 2.6 s. |
| Cause | A node says nothing while it reads a frame. After a second the client took that for a hung connection, and a new one began the frame again. |
| Fix | In all three clients, a probe gets the time that the largest open frame needs to reach all nodes at 32 kB/s. That is at least 1 s, and the probe's own deadline still holds. The same run then took 2.6 s, with no dial. |
| Test | `TestACancelLeavesAConnectionTimeToCarryALargeFrame`. TypeScript and Python test only the shared figures. |
| Cost | While a large bundle is open, a connection that really hangs keeps a cancel for as long as in 0.7.0: up to 3 s, or 9 s in an overload, and longer after each miss. Among 21 operators that begins at 1.5 kB, and is the whole 3 s from 4.6 kB. |

A cap of 3 s on that wait (17ffba6a) lost. With 90 kB of quotes it cut each new connection before the deadline could double, and the cancel took 17 s against 8.6 s.

To send the cancel alone on the new connection, and keep the old one too, would need no guess at the line. It needs two connections to a node in each client, and was not tried.

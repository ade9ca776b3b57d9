# What real machines cost that one machine did not

21 virtual machines of 8 cores (AMD Zen 5), MTU 60,000, the delays of `workloads/world.json`. Their network runs through tunnels that take
about 1.4 of the 8 cores under load, and they differ in speed by up to half. Each row is one short run, so read the steps, not
the digits.

| Change | Highest rate held | CPU a transaction, typical slow machine |
|---|---|---|
| First run, clients flushing every 1 ms | under 75,000 | 65-80 us at 45,000 |
| Clients flush every 5 ms, same code | 150,000 (p99 630-780 ms) | 23 us at 150,000 |
| Huge pages, wide receive windows, Cubic for clients (82404fc) | 220,000 (p99 560-760) | 18 us at 220,000 |
| Memory taken early; ledger and tally work once a frame | 300,000 (p99 570-830) | 13 us at 300,000 |
| Credit for senders; a 32 MiB send buffer at the clients; 8 ms flush | 357,000 (p99 520-850) | 11-12 us |

**Packets, not bytes.** 38 sessions flushing every millisecond to 21 operators saturated the tunnels: round trips grew by 30 ms
and the kernel took a third of every machine. This is a limit of the test network as much as of the product, and the published
figures state the flush interval.

**Cache misses.** Two fifths of the profile was loads from large tables, several times dearer than on the development machine.
The kernel gave huge pages only on request, and Go has no call for that. `tune.Heap` advises a span that the runtime then reuses.

**First touches.** In the seconds after a step in the load, 21% of the CPU was page faults on new heap, some on the replica's own
goroutine. A busy process now takes its burst's memory early. That is why an operator holds 3.4 GiB at 150,000 tx/s, where it
needs 1.2: the 2 GiB aim was given up for the step.

**Receive windows.** `ss` showed client connections limited by the window for 5-9% of the time, and 3,200 of 5,000 segments waited
for a frame. `SO_RCVBUF` is capped at 208 KiB on most systems, but a high `SO_RCVLOWAT` widens the buffer without privilege.
Together with Cubic in place of the system's BBR, waiting segments fell to about 500. I changed both at once, so I cannot say
which did more.

**The busiest maker** sends 15 MB/s to each operator, and a 4 MiB send buffer carries that only up to 140 ms or so. That is the
client machine's setting, and is now in the manual.

**The tick.** At 10 ms, checking other operators' signatures was 40% of a lightly loaded node, and 21 on one machine could not
carry 20,000 tx/s beside other work. At 20 ms they could. The expected price is 10 ms of wait.

**The pool's table.** Go's map cost 890 ns a transaction with two million held, and open addressing with overlapped misses 430
(`go test ./internal/pool -bench Pool`; cec1c44 replaced the map).

## Wrong guesses

- That signatures would be the whole story. They are 4 to 6 us of 12.
- That the order would need several cores. On frames it takes under 1 us, and its workers were removed.

## The advice that cleared six gigabytes

Huge pages are asked for by allocating the heap's future addresses once, untouched. Go clears a whole allocation if any of it has been used, so a start after a collection cleared 6 GiB first.
It showed as one failure of the audit's test, where an operator started 13 s late and so joined from a checkpoint. A `strings.Builder` does not clear its room (e900497), and that package's tests fell from 21 s to 1.

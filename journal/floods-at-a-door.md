# What a flood costs a door

## Past an allowance

**Problem.** A frame past its connection's allowance is refused unchecked, but reading it still costs about 8 µs. The plan was to stop reading such a connection. But a cancel comes only after all that was sent before it, and a socket that is not read goes stale, so that connection would lose its cancels too.

**Choice** (264015bd). A door reads and refuses while that takes under a quarter of its processors. Past that it stops reading the connections that send over five times their allowance. So cancels get through unless the door cannot afford it and their sender is at fault. Refusals are then bounded by that quarter, or by four times what was granted.

It has a test in simulated time. **It was not measured under load.** These were argued, and not built:

| Option | Why not |
|---|---|
| Pausing at the first excess | Every client that ignores advice would lose its cancels, even at an idle door. |
| Reading an offender only every 50 ms, in bulk | A refusal would cost about 1 µs. But each operator would stamp its admitted frames at another moment, which is work for the order, and peers would list them first. |
| Charging the excess to the address, as junk is | An overload would then pause the watches and probes of all who share that address. |

## Junk, pings, replays and forgeries

`test/ingress --hostile` adds 32 connections from as many addresses, which send as fast as they are read and come back when closed. The door had two cores, and 25,000 steady frames a second. The flood had four cores of its own. Each cell is one run on a busy Zen 5. No steady frame was refused or lost in any.

| Flood | Steady frames' stamps, ms late (p99): before | After | Door's cores: before | After |
|---|---|---|---|---|
| None | 0.0 (1.9) | 0.2 (2.1) | 0.71 | 0.64 |
| Junk | 0.2 (15) | 0.3 (8) | 0.90 | 0.79 |
| Replays | 0.1 (10) | 0.2 (12) | 0.87 | 0.75 |
| Pings | 9.1 (21) | 0.2 (11) | 1.39 | 0.71 |
| Forgeries | 13.7 (134) | **24 (798)** | 1.64 | 1.72 |

Junk and replays were metered already. The others found four kinds of work that nobody paid for:

- Pings, empty fragments and tiny records. Short pieces beyond four for each message are now charged (264015bd).
- What follows a close frame was decrypted for up to a second. After 256 KiB it is now dropped unread and charged, and a sender in debt is cut off (ea414287).
- A new connection had a fresh budget of 10 ms, for a handshake of 0.4. One from an address in debt now has 0.2 ms (aa646ed2).
- A connection could have 8,192 frames hashed before its first signature was checked. It now has 1,024 (f27e31f6).

**Forgers that connect again and again are not cured.** With only the first two changes, three runs had steady frames 9 to 10 ms late (52 to 73). The table's run has all four, and its flood wrote about 3 GB a second. Over half of the door's time was then the kernel's, which on loopback includes the flood's own sending. I did not trace its p99.

In three alternating runs with one core for the door and one for the flood, at 10,000 steady frames a second, that core was full either way:

| | Before | After |
|---|---|---|
| Stamped, ms late (p99) | 3.6 to 4.7 (14) | 0.5 to 1.1 (11 to 17) |
| Listed | 15 to 16 (36 to 46) | **23 to 32 (66 to 83)** |

So the work moved from the poller to the checkers. My guess is that a forger that is cut off sooner spoils more small batches. The next step would be to keep new streams from an address in debt in batches of their own, with a narrow window.

An address in debt may still open streams, or a forger could keep its neighbours out. So handshakes can take a third of a door, as before.

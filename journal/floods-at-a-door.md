# What a flood costs a door

## Past an allowance

**Problem.** A frame past its connection's allowance is refused unchecked, but reading it still costs about 8 µs. The plan was to stop reading such a connection. But a cancel comes only after all that was sent before it, and a socket that is not read goes stale, so that connection would lose its cancels too.

**Choice** (264015bd). A door reads and refuses while that takes under a quarter of its processors. Past that it stops reading the connections that send over five times their allowance. So cancels get through unless the door cannot afford it and their sender is at fault. Refusals are then bounded by that quarter, or by four times what was granted.

It has a test in simulated time, and was [later measured](#the-pause-under-load). These were argued, and not built:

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

**Forgers that connect again and again were not cured** until [the turnstile](#the-turnstile). With only the first two changes, three runs had steady frames 9 to 10 ms late (52 to 73). The table's run has all four, and its flood wrote about 3 GB a second. Over half of the door's time was then the kernel's, which on loopback includes the flood's own sending. I did not trace its p99.

In three alternating runs with one core for the door and one for the flood, at 10,000 steady frames a second, that core was full either way:

| | Before | After |
|---|---|---|
| Stamped, ms late (p99) | 3.6 to 4.7 (14) | 0.5 to 1.1 (11 to 17) |
| Listed | 15 to 16 (36 to 46) | **23 to 32 (66 to 83)** |

So the work moved from the poller to the checkers. My guess is that a forger that is cut off sooner spoils more small batches.

## The turnstile

**Problem.** The 798 ms above looked like a regression, but 799a5473 was as bad: its p99 ran from 134 to 1,158 ms in single runs. The guess about small batches was wrong too. In a profile, checks were 18% of the door and system calls 53%. A connection could waste several milliseconds before it was paused or closed, and fill about 10 MB of the kernel's buffers. Nothing limited how often an address in debt came back. Replays did the same, if their sender hung up by itself.

**Choice** (e04f333a). New streams and posts from addresses in debt take turns, by address. They share a sixteenth of the processors, which pays for opening each and for the first 30 ms that it wastes. An honest neighbour's stream costs only its opening, so a door of eight cores lets in 1,000 of those a second. Nobody waits while the door's unpaid work is under its quarter.

These are three alternating runs on a quiet 32-core EPYC, with the cores and the rate of the table above. The replayers connect again after 1,000 frames (`--reconnect`).

| Steady frames | 799a5473 | With the turnstile |
|---|---|---|
| Beside forgers: stamped, p99 in ms | 239, 1,158, 717 | 39, 19, 20 |
| Listed, p99 in ms | 281, 1,184, 735 | 97, 54, 67 |
| The door's cores | 1.8 to 1.9 | 1.1 to 1.3 |
| Beside replayers: listed, p99 in ms | 857, 55, 312 | 70, 51, 68 |
| Refused or not listed in time, of 99,995 | 2,697, 37,272, 1,005 | 40, 0, 0 |

The 40 came in the run whose host was busiest, and were not traced. On the busy Zen 5, the code just before the turnstile had stamps beside forgers at a p99 of 375 and 1,384 ms, and 13 and 14 with it.

| Not built | Why |
|---|---|
| Refusing at once | The sender's next handshake would come sooner, and neighbours would be shut out. |
| Waiting before the handshake | Behind a proxy that names callers in a header, the address is not known yet. |
| Charging every new stream to its address | An honest crowd that reconnects through one proxy would fall into debt. |

**What is left.** Handshakes come before the turnstile, and can still take a third of a door, or half of one with two cores. Beside senders that connected, wrote 50 frames of junk and hung up, listing had a p99 of 184 ms, against 321 on 799a5473, in one run each. Each address still has its own 20 ms a second, so a sender with hundreds of addresses is not held to the quarter. A forger with many connections in line can keep its own address's newcomers out of that door.

## The pause under load

A patched door gave the 32 flooding connections an allowance of 200 calls a second, and they sent one valid bundle as fast as it read. The runs were beside those above.

| | Without the pause | With it |
|---|---|---|
| The door's cores, of 2 | 1.8 | 1.1 to 1.2 |
| Steady frames stamped, median in ms | 5.1, 4.5, 3.5 | 0.3, 0.2, 0.2 |
| The same at p99 | 14, 16, 11 | 11, 11, 15 |

No steady frame was refused or lost. On the Zen 5, while its host took over half of its time, the pause did worse in both of two pairs: a median of 67 ms against 11 and 17. That was not traced. Paused connections are all read again at one heartbeat, which a starved door may take long to work off.

# A script for `solo`

**Problem.** No checked `tidelab solo` had ever been valid at 400,000 tx/s with each client on its own connection, or at 1,000,000. At 300,000 on six cores the generator was 2.5 s late. It took 15 µs a call, or about 55 a frame, so 1,000,000 needed 14 cores beside the stand-ins.

| Part of that generator's 50 s | Seconds |
|---|---|
| Writing, of which 10 in the kernel | 12 |
| Packing and signing, on the loops that must keep time | 9 |
| Sweeps, outcomes and the record, mostly cache misses on calls sent seconds before | 6 |
| The schedule and the payloads | 5 |
| The dispatcher | 4 |
| The feed, answers, the collector and the rest | 14 |

**Choice.** With `--scripted` (0244055b) the generators sign the whole schedule before the start, into lists with no pointers. A client is then a `crowd.Reciter`: the same connection, TLS, map and verification of receipts, with no sender. Calls that ask for no receipt are recorded after the run. The checker and the audit are unchanged.

| Other option | Why not |
|---|---|
| Signing ahead for the real senders | By the table it saves 14 s of 50, which leaves 10 cores. |
| A generator that drops its answers, as earlier profiles used | Its runs cannot be checked. |
| Senders only for the clients that ask for receipts | Clients take turns at asking, and a sender counts all the frames on its connection. |
| Scripts for 21 real operators | There a frame is 21 writes, which a script does not spare. Resends and allowances are what those runs test. |

**What a script gives up.** A client never resends, and holds nothing back. So after a few refusals its chain is holed for good, and an overload looks far worse than it is: 74% of calls ordered in one run, and 21% in others. A run therefore fails at the first refusal, and at the first bundle that passes an allowance. It can show only that a rate is carried.

**Gain.** On a quiet Zen 3 the generators take 7.4 µs a call at 1,000,000, of which the kernel's writes are the largest part, and are 4 to 7 ms late at p99. The stand-ins take 3.3 cores.

**Separate doors had collapsed "for no known cause".** The lab gave each 17 KiB for a client and nothing else. With 10,000 clients that was 170 MiB, and 140 to 210 MB were alive, so each collected four to eight times a second. Two doors then took 12 cores to refuse 400,000. They now get up to 256 MiB more (ba5eb33d).

Drawing the schedule takes 0.39 µs a call on one goroutine of every generator. A third of that is the heap of open quotes. It would limit a run at about 2,500,000 tx/s, so I left it.

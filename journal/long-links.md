# Keeping the rate on a long, lossy link

**Problem.** A maker sends 5 MB/s to an operator 250 ms away. With ordinary packets of 1,500 bytes, Cubic cuts its window at each loss and carries about 1.5 MB/s.
We had [chosen it](machine-tuning.md) on a network with packets of 60,000 bytes, where the window never binds.
The aim: no backlog, and p99 lateness of a round trip and a half, 375 ms.

**Method.** `lab/longlink` sends a frame every millisecond, and steps from 3/8 of its rate to all of it. A frame's lateness is how much longer it took than the promptest,
and it counts only once all before it have come. The machines were pairs of 2-core virtual machines, Linux 6.18 or 7.3, MTU 1,500, with loss both ways.
Their network runs through tunnels, and their speeds differ. Each cell is one run of 30 s, unless it gives a range.

| 5 MB/s, lateness in ms | 0.01% loss: p50 | p99 | 0.1% loss: p50 | p99 |
|---|---|---|---|---|
| Cubic | 2,966 | backlog | backlog | backlog |
| Cubic, 8 connections | 2 | 226 | 16,000 | backlog |
| BBR | 1 | 437 | 117 | 471 |
| BBR, 4 connections | 1 | 464 | 136 | 477 |
| BBR, started afresh every 4 s | 1 | 225 | 92 | 252 |
| The same, but Cubic until 64 packets are in flight | 1 | 224 | 81 | 267 |
| The same, but Cubic until a loss and a wait for the window | 1 | 231 | 90 | 251 |
| **That as `tcp.Flow`, four runs of 60 s** | 1 to 2 | **228 to 231** | 76 to 93 | **251 to 256** |
| Datagrams with parity for each 16, and requests; 30 s and 60 s | 1, 1 | 3, 2 | 3, 2 | 288, 60 |

"Backlog" means that frames were still missing 4 s after the last was due. Every candidate is still in `lab/longlink`.

**BBR's tail is not from loss.** Every 10 s it cuts its window to four packets for 200 ms and a round trip, to measure the empty path. Even a stream of votes at 20 kB/s had a p99 of 174 ms under BBR, and 3 under Cubic.
A sender with nothing unsent is not what fills the path, so it learns nothing from that. Asking for Reno and then BBR restarts the timer, keeps the window, and needs no privilege.
A sender with a backlog is not renewed, so one that really fills a link has plain BBR.

**Choice: Cubic until a loss has bound the window, then BBR, renewed.** One round trip is the least that TCP can take to mend a loss, and this reaches it.
The three rules for changing were equal under loss. This one leaves every connection that has never lost a packet as it was, unpaced.
It asks the kernel once in 32 kB written, and an idle connection costs nothing. Peers, doors, the Go client and the lab's generators use it.

| `tcp.Flow`, p99 in ms | 0.01% | 0.1% | 1% |
|---|---|---|---|
| Segments: 20 kB every 20 ms | 151 | 249, 252 (Cubic: backlog) | 390 |
| 5 MB/s, with a send buffer of 32 MiB | | 250 | 480 |
| 10 MB/s, with the usual 4 MiB | 642 | backlog | |
| 10 MB/s, 32 MiB | | 251 | 495 |
| 15 MB/s, 32 MiB | | 315 | 498 |
| 5 MB/s through a link of 50 Mbit/s | 210 (BBR: 2,649) | 257 (BBR: 4,891) | |

At 1% a resent packet is itself lost often enough to set the p99, at two round trips. At 6.5 MB/s the link of 50 Mbit/s has a backlog, as it must.

**Datagrams would be better still,** since parity mends a loss with no round trip. But these have no encryption, congestion control or real payload, and no browser can send them.
They are the next step if a tail of one round trip is too long. QUIC was not tried: it mends a loss by resending, as TCP does.

## What remains

- The kernel must have BBR. The systemd units load it. Without it a connection silently keeps Cubic.
- The TypeScript client cannot choose a controller. It gets the system's.
- No run here had flows that compete for a bottleneck, so we do not know how much a renewed flow takes from its neighbours.

## Wrong guesses

- That BBR's pacing would hold back a step in the load. A sender that never fills the path stays in BBR's start-up, which paces at about three times its rate. Where no loss fell in the step, its worst frame was 4 to 9 ms late.
- That several connections would do. Each still loses its window, and a frame waits for the slowest.

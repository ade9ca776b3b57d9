# Lots for chains

## The problem

Chains were [paced](admitting-bundles.md), and [cut](cutting-chains.md) if that failed. The cut had an agreed number of its own, applied only while chains were a tenth of the load, and refused innocent chains and cancels.
On 21 machines the queues let chains go up to 2 s apart at different operators, and the order stalled on such lanes. In `tidelab solo`, 90,000 clients with windows collapsed to a tenth, and 17% of the doors' time went on TLS handshakes.

The root is that all behind a hole waits for its expiry and the horizon, about 2.7 s. So a chain must be served whole or not at all, every operator must choose alike, and a loser must cost no check.

## The design

A chain is one long frame. It has the chance that the level gives its accounts, and one lot, and the door decides from the header. No bundle waits at the desk.

| Question | Choice | Why |
|---|---|---|
| What the lot goes by | The last bundle whose salted hash falls under its gap in expiries over 16 s | The header shows that. So a door that began in mid-chain comes to agree, and chains take turns. The first bundle, as before, differs at every door after a day. |
| The level's ripple | A chain's chance is a mean over 1 s, within a fifth of the level | Each dip would be a hole. A mean forgets, so doors converge. |
| A loser's accounts | Its usual part stands still | The desk sees nothing of it, would take it for innocent, and let it back at once. |
| A client with a window | It stops at the refusal, and sends all again from the hole. Each try draws anew. | The queue is then in the client, and all operators get its bundles at one time. |
| A flood that finds a winning chain by trying | Over 16 times its usual rates, each bundle must also win a lot, at four times the chance | A model reviewer got 957 of 1,000 in at a chance of 3% before that. It still gets 8 times its share by leaving each chain at its first refusal, and 16 by spacing its expiries. |
| When a Stream holds back | Only in a deep overload, or if its first bundle is not listed | On 21 machines windows held back 20 to 60% from operators that were a third busy, since liars made the waits long. Any advice or `busy` from f+1 was the first test, and held back 60% while operators refused 1%. The price is a later start: in the simulator at five times the peak, a quarter of the first 3 s now expires, where none did. |

A client with no window used to pause after a death. It now holds nothing back, so those rows are harder than in the earlier entries.

## Trouble made work

| Cause | Now |
|---|---|
| A call that was 1 s late probed every operator, and 300 ms of silence ended the connection. Advice had each open call probe 2f+1 every heartbeat. | Only a busy client does either, and it is patient with an operator that sheds. |
| Handshakes had a third of the cores, and were made for clients that had given up. | A sixteenth while the door sheds, and none after 2.5 s in line. |
| A refused call was watched, chased, sent again up to five times, and proved by 2f+1. | It asks f+1 once, after its expiry. The desk keeps no watch for it. |
| Each first bundle that was a second late was sent again. In the simulator doors read twice the offer. | Not in an overload. |
| Heads and refusals went to a waiting crowd four times a second: 33% of an operator, with its desk's tick stalled for up to 2 s. | Once a second: 23%, in one run on a disturbed host. An outlet that is behind now also joins each stream's answers in one write. |
| Solo's stand-ins listed all that clients sent, so the operator fetched whatever it refused. | They list what it does while it sheds. |
| The governor did not count pages that had left memory, and read 55% of the simulator's feed. A stall of 100 ms at the doors began shedding that lasted 4 s on a core that was 40% busy. | It counts them. With processors to spare it waits 300 ms, and it tries more at once if no queue stands. |

## What was tried

These are runs of the simulator with 50 real Streams, a peak of 7,800 calls a second, and 11 s of surge, of which the first 3 are left out. Each cell has two seeds, in percent of the peak.
Reading a refused bundle costs it so much that about 80 is the most at twice the peak with no window, and next to nothing at five times.

| Variant | Twice, no window | Twice, windows | Five times, windows |
|---|---|---|---|
| Pace until the connection's queue is full, and then draw lots (branch `w/overload-paced`) | 21, 17 | 95, 97 | 88, 87 |
| The same, with a queue under half as long | 38, 58 | | |
| Lots alone, with a chance within a factor of 1.5 of the level | 61, 60 | | |
| **Within 1.2** | 79, 61 | 98, 99 | 83, 83 |
| With no smoothing | 69, 61 | | |
| A governor that cuts less deep and brakes later | 66, 52 | | |
| The same, and it fears no hidden surge | 44, 53 | | |

With windows, at most about 1% of calls ended as never. A bonus for chains that were winning gave 50 against 65, in one run at twice the size.

My wrong guess was that clients with windows need pacing. They gain 5 points at most by it, and it checks every bundle of those who have none. A gentler governor lost more in the onset's backlog than it saved in holes.
An agreed way to withdraw a refused bundle would remove the wait itself, but promise 4 would then have an exception. It was not built.

# Overload on real machines: a collapse that outlasted its cause

## How I knew

The first two-minute burst at 400,000 tx/s held for 30 s. Then output fell to about 60,000 and stayed there, even after the offer
dropped to 150,000. The processors were not full. Each operator received 560 to 1,100 B a transaction from its peers instead of
10, the replica's goroutine was 80-100% busy, and the busiest maker had 16 MB queued to half of the operators. That run was not
checked: the checker was still reading it when I needed the machines.

## The loops

Once a client's frames reach operators a second apart, every remedy for a missing frame adds load to the links that caused it.

| Remedy | Cost in a flood | Now |
|---|---|---|
| Ask every lane that names a missing run for its references | 19 x 32 B a transaction | Rationed for each peer; past the ration, wait 500 ms for the one copy of the bodies |
| Push bodies, and spell out references for relays | 30 MB/s each way, and of no use at that volume | A ration that runs dry stays off for 4 s |
| Clients resend after 3 s | Doubles the offer | Not while links are dropping frames, and paced |
| The kernel queues stale frames | They arrive after the peers' copies | `TCP_NOTSENT_LOWAT`; the client drops what is 500 ms old |

I changed all four together, and the clients' flush from 5 ms to 8. The next run carried 400,000 tx/s for two minutes with nothing
refused. I do not know which change mattered most, or that the collapse cannot recur at a higher offer.

Two such runs were checked. At about 288102e the burst had p50 549 ms, p99 893 and a worst 10 s of 1,245; at fa1efdc, 494, 668 and 942.
Nothing between them was aimed at this, so I take the gap for chance.

## Shedding

Three designs, each run with more offered than the network could carry:

| Design | Result |
|---|---|
| Each operator its own level, a decision for each transaction, parts listed singly | 220,000 held; at 300,000 offered, 27,000-67,000 ordered |
| One agreed level (`admit.Poll`), parts by mask | On 2 cores an operator, shedding began at 90,000 and never stopped; 47,000 ordered of 120,000 offered and 54,000 of 240,000 |
| The same, but a decision for each frame (00ceb08) | 120,000 held; 92,000 ordered of 240,000 offered, 81% alone in their batch. That is 77%, against a target of 90%. |

With their own levels, the most generous operator decided what was ordered, and the rest relayed a tenth of the flow 100 to 200 ms
late. Late stamps make cycles, and cycles cost ten times what a healthy order does. With one level but a decision for each
transaction, operators' rate estimates still differed enough to split most frames differently: 0.74 signature checks a transaction
instead of 0.3, and 5% of transactions alone in their batch. The price of deciding by frame is that a middling account which
shares a gateway with whales is shed with them. Light accounts are still spared.

## At 800,000 tx/s

`workloads/hostile.json` was run at its full rate on 21 machines, at 194825f. They carry between 400,000 and 500,000 tx/s. Offered 800,000 for 20 s they
ordered 111,000, and **the run failed its check**: 25,479 transactions were final over 5 s after f+1 operators had them. The five shown as evidence date from the overload.
The generators were saturated too, and up to 4.4 s late, so frames probably reached operators far apart.

| 18 s at 800,000, one run each | Ordered, tx/s |
|---|---|
| 06ef611 | 136,000 |
| 194825f | 81,000 |
| The same, and a client refuses a batch itself while over f of its links are 200 ms behind (1c2d430, not kept) | 107,000 |

So the newer code may be worse here than the first release; one run each cannot tell. I guessed that clients dropping frames on some links was the
cause, and the third row says that it is not the whole cause.

The machines were only 60 to 80% busy, but the replica's goroutine was 55 to 100% busy while ordering a quarter of the usual rate. In a profile it spent
about equal parts on serving peers' wants, taking in their answers, releasing old transactions, resolving segments and admitting frames. A refused frame still
enters the pool transaction by transaction, in case a peer lists it. Relays ran at up to 40,000 a second, peers sent 450 to 700 B a transaction in place of 10,
and the slowest operators fell out of step altogether. Lanes also ran out of [room](lonely-cap.md) again and again, each at its own moment, which makes
operators admit different frames.

What I would try: keep refused frames out of the pool until a peer names one, build answers to wants off the replica's goroutine, and let the agreed level
close the door before any lane's room does. [A later entry](advice.md) did so, and found the larger cause elsewhere.

Two smaller experiments at 400,000 tx/s, with the leader and then four more killed, changed nothing. Doubling the room gave 137,757 refusals in one run and none in
another, against none without it. And a feed reader that went back to its fastest node (bebe8d9) still got only 55 MB/s, half of what it needs, from the busy operators near it.

## Still wrong

- Refusing is not free. A refused transaction is read, hashed, held for 2 s and answered with 33 B by each of 21 operators.
- When one machine is starved of CPU as a whole, the load generator included, promise 4's five seconds have been exceeded: in two
  of six runs of `baseline`, and at 80,000 tx/s offered to a machine that could carry 30,000 (9a66682), before frames were shed whole.

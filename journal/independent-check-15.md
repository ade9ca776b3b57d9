# The fifteenth independent check

A model that wrote none of the code or its fixes ran real operators under load and faults. It recorded what clients sent and got back, and judged that against [the promises](../docs/promises.md). It aimed at five fixes: a8b12842, fefdd4c7, 566f542e, 762d7e9e and 47a2c2ce.

**No run lost or moved a receipt, forked the feed, or gave a false outcome. But one fix made format 1 calls swap with no fault at all, and two others were incomplete.**

## Method

Each run had five operators, two doors and two followers on four cores of a shared machine, one network at a time. The commit was 03c567d8. The checker is the ledgerbook, with added Go clients that send format 1 calls of one or 16 accounts.

| Seed | What it played | Positions | Result | On 15820f6e |
|---|---|---|---|---|
| 9401 | Nine faults, with splits and a surge | 186,000 | One false alarm | Not run |
| 9402 | 14 splits on links of up to 40 ms | 112,000 | **Short-lived calls swapped** | Only long-lived ones did |
| 9403 | 17 splits on links of up to 120 ms | 155,000 | **Both kinds swapped** | Both, but short-lived ones rarely |
| 9404, 9406 | No fault, and short-lived calls | 14,000 | **One account's calls swapped** | They did not |
| 9405, 9407 | 20 splits of 2.2 to 2.5 s | 186,000 | **Long-lived calls swapped** | Not run |
| 9408 | Followers under `ulimit -d`, with four faults and crowds of slow readers | 108,000 | Five calls were not sent beside a crowd | Not run |
| 9409 | Four surges of up to 90,000 calls a second | 548,000 | Passed | Passed |
| 9410 | An empty disk, a new key, a door's restart and a split | 55,000 | Passed. The checker caught all 27 planted falsehoods. | Not run |

Separate scripts sent 19 kinds of HTTP head, and crowded one follower with readers.

## Verdicts

| Promise | How it was judged | Verdict |
|---|---|---|
| A receipt is never lost or moved; one sequence | Every receipt against the final feed, and the nodes' feeds | Held |
| A Stream keeps its order, and a bundle is whole | Every call against the feed | Held |
| A call ends once, and "not sent" and "never" are true | Every outcome against the feed | Held |
| Fair order and the settled time | Times of sending, with a margin of 0.4 s | Held |
| Ordered within 5 s; a proof of never within 3 s | Waits on healthy networks | Held |
| A light load is admitted | Calls outside faults | Missed once, for five calls |
| A node that is behind does not answer as current | Lookups and readiness | Held |
| A swapped receipt is marked | Each receipt against earlier calls | Held |
| One connection's format 1 order | The feed against the order of sending | **Broke** |
| Cancels in a surge | Outcomes in run 9409, which also has very short lives | 52 of 3,209 expired, against 47 of 3,737 before. None was held back. |
| At most 100 headers | Each head cut three ways, at an operator, a door and a follower | Held. The answer no longer depends on the cuts. |
| A follower fits its memory | 1,500 slow readers under 512 MiB | **Broke** |

## What it found

| What happened | Cause | Whose |
|---|---|---|
| With no fault, one account's calls swapped if they lived up to 0.4 s. In two runs 548 of 2,868 and 246 of 6,181 receipts were marked, against none before. In the second, 2,580 calls expired, against 1,350. With lives of 0.5 to 3 s, three clients had 34 episodes of swaps in 17 splits, against 2. Calls that lived over 2 s on a healthy network kept their order. | By the code, a call that expires during the hold holds nothing, but the lane now passes over it. It is then relayed behind its successors. | The product, since a8b12842 |
| On long links, two clients of 16 accounts had calls swapped after 8 and 11 of 14 splits. The calls lived 11 s. On short links fefdd4c7 worked: none in 14 splits, against 8 and 9. | A wait runs out just after the node is ready again, and other accounts then pass. A build that never lets them pass had no swap. | The product, before fefdd4c7 too |
| 1,500 slow readers of `/v1/calls` ended a follower with "out of memory". The same crowd at `/v1/feed` did not. | Nothing bounds the pages being sent but the limit on connections. | The product, before 47a2c2ce too |
| A follower's backward page lacked an account's newest calls. | They had been final for under 60 ms, which is within a follower's allowed lag. | The checker |
| In run 9408, a client behind both followers held back five calls. | 1,500 slow readers were at the first follower. It was not repeated or explained. | Unknown |

A head whose `Host` comes after too many headers gets 400, not 431.

## Not checked

- That what f+1 lanes list is ordered, which a8b12842 was for. The checker reads no lanes.
- A surge that overloads the doors, or a flood of unsigned frames. So 566f542e was tried only lightly.
- Liars, more than five operators, TLS, real containers, retention and buckets.
- The TypeScript and Python clients, and the rollup.

## What became of the finds

a8b12842 was [mostly undone](bug-relayed-after-its-expiry.md#the-same-mistake-at-the-door). The [swap after a split](bug-swapped-after-a-split.md) and the [follower's end](bug-account-pages-end-a-follower.md) are fixed.

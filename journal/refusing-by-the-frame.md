# Refusing by the frame

> **Partly replaced** by [Nodes keep no order for format 1](no-order-in-nodes.md). Its queues are gone.

## The problem

In 5c5849b a refused transaction cost more than an admitted one. On an ordered stream each ID went into two maps and a watch, and each that waited into two more maps at the replica.
Five operators with a core each held 100,000 tx/s. Offered 200,000 they ordered 8,000, and afterwards 13,000 of 50,000. The desk took 42% of a profile, and signatures 13%.

Unless a figure says otherwise, it is one run of `tidelab run --cores 1 --tick 8ms --sessions 2 --ignore-advice`, unchecked, on a Xeon with IFMA. Its host took up to a fifth of the time, so small differences mean nothing.

## A mark for a frame

A Release names IDs, so the desk must find a frame by them.

| Option | |
|---|---|
| Lift a frame by its last ID, or by its first and last | Not built. If one account of a frame is over its limit everywhere, its calls are released while the rest may still be ordered. |
| Name whole frames on the wire | Not built. It would save the hash of each ID, an eighth of a core at five times the peak. But it does nothing for released clients or single calls, and a bundle will have one ID anyway. |
| **Keep eight bytes of each ID in the mark, and index only the first that is left** | Chosen. It is exact, and needs no change of the wire. An ID that is lifted out of order goes into a small set, which the mark consults as it moves on. |

The watch is likewise one for a frame, and becomes many only if the first ID is ordered. An unchecked frame is judged by its first ID, so its expired calls get `busy` and no lookup. The replica keeps one turn for a waiting frame.

## What each change gained

| Change | Before | After |
|---|---|---|
| Marks, watches and turns by the frame | 8,000 in the surge, 13,000 after it, and 348,000 unanswered | 36,000, 50,000 and none |
| Hashing IDs in sixteen lanes (`BenchmarkIDsOf256`) | 297 ns each | 188 to 208 |
| A wait and the feed's lag may add up to 4 s, not 2.5 | A third of what a surge's first 2 s admitted was then refused | Not measured alone |
| Reviewing a queue only when something is due | 7% of an operator with 2,200 connections | 3 to 4%, at another load |
| A waiting body counts a quarter against the limit | A stream of 40,000 tx/s was full after 0.6 s | 2 s, by arithmetic and a test |

The last came from 21 machines offered 1,050,000 tx/s. There 250,000 a second waited, at 320 bytes each, so a wait of 1.5 s would fill the 128 MiB. Some 3 million were refused after their check. That the queues were the cause is inferred.

`BenchmarkRefusal` times the door and the desk alone, in three runs. A whole admission takes about 9,000 ns of an operator.

| Transactions in a frame | Refusal, ns | Admission, ns | Ratio |
|---|---|---|---|
| 256 | 568 to 600 | 5,216 to 5,426 | 0.11 |
| 16 | 953 to 1,043 | 5,983 to 6,240 | 0.17 |
| 1 | 4,867 to 5,463 | 7,313 to 8,054 | 0.67 |

**So the aim of a tenth is met only for long frames, and only against the whole admission.** A single call pays for three hashes, a mark, a watch and the meters, and then for its system calls.

## Together with the new governor

These are checked runs of 3e87663 with no window, on an idle EPYC without IFMA. The surge lasts 10 s, and its first 3 s are left out. The peaks were chosen, not searched for.

| | Peak | Offered | Ordered | From 3 s after |
|---|---|---|---|---|
| Five operators | 46,000 | 230,000 | 41,800; 39,100 | All |
| Nine. The first run did not hold its peak. | 39,000 | 78,000 | 24,400; 33,400 | All |
| Five, with 2,000 retail clients and 200 makers on their own TLS connections | 24,000 | 48,000 | 8,000; 15,300 | 83%; all |

The crowd's first run failed, with 2,086 calls unanswered. Its frames rose from 13,000 a second to 44,000, since Releases, watches and resends are frames too. Each costs a read and often a write, whatever the desk does.

Five more runs of the crowd, at or just after 7d0c385 and beside another network, ordered 8,700, 11,100, 11,700, 12,900 and 7,900. Two failed, with 1,536 and 9,460 unanswered, and three still refused 3 s later.
Four of the seven had 11 to 322 swaps between calls with receipts. Whether those were of one account, and why calls went unanswered, is not traced.
One more run lost 183 s of processor time to its host, and its generator ran 10 s late. It ordered next to nothing, and the checker found a promise broken. Which one was not recorded.

A client that falls over 2 s behind with its answers makes that worse. Each of its frames is then admitted, waits in vain, and holds up the next. Four runs whose generator was short of cores did that, and carried next to nothing while it lasted.

## What limits a stream

If only some operators admit a frame, the rest wait for its relay. When first one operator and then another is the only one, those waits add up, at 100 to 350 ms each.
With 7% of frames disputed, the median wait was 300 ms and the longest 1.2 s. With half disputed, as at a surge's start, waits ran out. So whatever one operator refuses by itself costs far more than the refusal.

## What failed

**Letting every frame wait for room in the lane** (415c252). With the lane's cap cut to 32,000, a load of 45,000 tx/s was carried in full, against 34,000, and a surge at 30,000, against 23,000.
But a model reviewer showed that another door's frame then passed a waiting one with no refusal, and argued that a liar's would. It also found a crash. Now only frames that a refusal has already held are paced. That form was not measured.

**Refusing new frames once a queue is old**, on paper. With one silent operator each refusal holds a stream for over 1 s, so those refusals would renew themselves for ever.

**Withdrawing a waiting frame by a Release** was meant to end [late orders of refused calls](bug-refused-then-ordered-late.md). A model tester counted 4,350 swaps with it and 4,488 without. It is kept, since it does end the case that was first seen.

**Turns by the frame** at first kept an old fault: a resent order took a turn behind its own cancel. The first cure knew a copy by its mark, or by the pool.
But a copy that waits has lifted its mark, and the pool forgets after 6 s. A trace of every frame, in an overload with one reset, showed the next copy taking such a turn, and 401 calls with receipts were swapped.
The desk now knows a copy by one that waits too, and five such runs had no swap. A run of the crowd whose generator was 6 s late still had 431 within clients, whose accounts the checker does not compare.

**Listing the rest of a partly refused frame as one run** (committed, and taken back by the next commit). One account over its limit still splits its frames into singles. Refusing those frames whole would let it shut out a gateway.
With one account at 26,000 of 40,000 tx/s on the EPYC, singles gave median waits of 985, 1,034 and 2,597 ms, and one run gave 702 and 850, for 6% less processor time.
But its third run, on the starved host, ordered 11,800 against about 33,000. On the Xeon it ordered 35,000 and 37,000, against 57,000 for singles at an earlier commit.
Singles had no equally disturbed run, so that proves little. Still, a peer that refused otherwise must fetch such a run, and needs nothing for singles.

# Shedding load alike at every operator

> **Replaced** by [Allowances](allowances.md).

## The problem

Whatever one operator admits, all must order. So the network carries the union of what its operators admit, and a limit that each sets from its own
queues only works if they all pick the same victims. There is no round of agreement to spare for this.

## Whom to refuse

A transaction's score is its account's recent rate times a fraction read from its ID, and it is admitted below a level. Operators with different levels
then admit nested sets, and the level is an allowance per account, so one rule gives both "heaviest first" and the published account limit.
Rates come from a count-min sketch, then of 1 MiB. A token bucket per account was not built: which transaction finds it empty depends on arrival order, which differs between operators.

With flat traffic at three times the capacity, the level fell to where the sketch's noise decided, and operators disagreed on 21% of what was admitted.
Counting every account under 8 tx/s as equal brought that to 3%.

Overlapping the cache misses of 16 requests took a decision from 210 ns to 60 ns (shared machine).

## How much to refuse

The versions here steer by the feed alone, since every operator sees the same one. Today's [also steers by its own queues](shedding-by-queues.md).
The model is `internal/admit/admit_test.go`: three operators, a queue of
30,000 tx/s and 450 ms of delay, measured over 10 s of settled overload.

| Version | Twice the capacity, in the model | Fate |
|---|---|---|
| The feed's rate, corrected by the lag (3daa259) | 94% carried, lag up to 3.5 s, 48% of light accounts' transactions refused | Oscillates: a change shows one lag later. |
| The feed's rate, corrected by the count admitted since the watermark | 100% carried, lag up to 1.14 s, none refused | Passed the model, and failed on real operators. |
| The same, with capacity measured from one move of the feed to another and remembered (fa72c4a) | The same, and it holds when the feed moves in lumps | Kept. |

I assumed that an overloaded feed moves slowly but steadily, and that silence means a change of leader. Five real operators with their disks capped at
2 MiB/s showed otherwise: a saturated disk syncs everything at once, blocks became final 2 to 4 s apart, and admission swung between everything and nothing.

Those runs (`tidelab`, n = 5, 14,000 tx/s offered for 25 s, a shared machine, one run each unless more are listed). The disks carried 7,700 tx/s with nothing refused.

| Version | Ordered, tx/s |
|---|---|
| Before fa72c4a | 6,122 |
| Kept | 6,657; 6,712; 6,587; 6,621 |
| Kept, but admitting at most 1.1 times the capacity after being late | 6,521 |
| Kept, but measuring over three lags | 6,319 |

The last two gave nothing and were never committed. The kept version refused all the rest explicitly and recovered within about 3 s, but ordered only 86% of
the capacity, against a target of 90%, and its lag still touched 2 s now and then.

The disks were full all the time: the log took 324 bytes per ordered transaction while shedding, against 273 otherwise. The likely cause is that operators
disagree on a few percent of transactions, which is enough to make most frames differ between lanes, so that each is logged in full instead of by a shared digest.
No tuning of the level can make whole frames agree. The cure would be for a lane to name a frame by its digest and a mask.

One run put five operators on one busy core at 50,000 tx/s, many times their capacity. Most transactions got no answer at all: shedding cannot help a node that lacks the time to read its sockets.

A trace of start-up showed one more trap. After a restart or an idle spell the known capacity is tiny, and a late feed then held the model at 1,028 of 60,000 tx/s,
seconds after it had recovered. Shedding now ends when the lag has stayed short for 2 s.

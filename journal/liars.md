# The liars

**Problem.** Tilt can only be measured against an adversary, and a weak one proves nothing. All figures here are from 21 processes on
a shared 32-core machine whose load average was between 20 and 90, unless they say nine.

**Where they plug in.** A separate lying node would test itself and not the product. So a liar is the real node with three seams:
who writes its lane and cuts (`replica.Author`), its sends, and its client streams. They collude without a channel, by sharing the seed.

## What made them stronger

- **Silence, not a clever order.** No order of a crafted set supports all its edges. A lane that lists none of them is a witness
  against none, so allies report the sets 1 s late.
- **Regions.** `crafted_order` groups operators by number, so each site has several groups and neighbours' relays undo the rotation.
  With only that, five liars won 0 of 2,535 races, and the longest overturned lead was 5 ms. They now plant their own sets from the
  victim's site, by region.
- **Two patterns.** Commit `f543d4c` has both behind switches. With no bodies pushed, and 80 races a figure at a lead of 2-5 ms:

| Gap | Rotation: won, longest overturned lead | Staircase |
|---|---|---|
| 35 ms | 0%, 12 ms | 1%, 17 ms |
| 70 ms | 73%, 32 ms | 4%, 25 ms |
| 600 ms, which is sending to few | 8%, 22 ms | 63%, 36 ms |

The rotation's column also had the liars silent on all honest traffic. Each pattern won somewhere, so both are planted at once.
With both, five liars won 52% at 2-5 ms even with pushing, where either alone had won at most 2%.

Silence on all honest traffic, with no planting, won none of 1,046 races, nor any of 1,173 with 1% loss on an overloaded machine. It was removed.

**A wrong guess.** The simulated study has one liar beating median stamps in 43% of races at 2 ms. Here it was 0 of 837: the map puts three
operators within a few milliseconds of the median, so one liar moves it very little.

## Pushing bodies

| Planted cycles, 30 s | Spread p50, p99 | Bytes in per position | Won at 10-20 ms, 20-50 ms | Longest overturned lead |
|---|---|---|---|---|
| Five liars, pushed | 133, 526 ms | 738 | 16.6%, 1.2% | 42 ms |
| Five liars, fetched only | 238, 588 ms | 642 | 27.5%, 3.0% | 44 ms |
| One liar, pushed | 95, 321 ms | 641 | 0, 0 | 6 ms |
| One liar, fetched only | 250, 386 ms | 574 | 0, 0 | 7 ms |

Pushing halves the usual spread for 12-15% more bytes while under attack, and costs nothing otherwise. It does not move the worst
case, and a client can exhaust any allowance or use new connections. Pushing for every new connection, or from every relayer, would
multiply honest bytes and could be exhausted the same way, so neither was built. The allowance stays at 1 MiB/s.

## The runs in the manual

The chart in [fairness](../docs/fairness.md#against-other-rules) is one run at d8010ec, in which a lying leader kept five honest lanes as far out of its cuts as voters accept. The run at full load came before operators had doors.
The run of `tilt.json` was at 1860ea0, on a busy machine of 32 cores. The three of `delay.json` had 21 operators on 14 cores, at 2,000 tx/s.

A liar slows relays by using up the ration for second requests, which takes some 500 transactions a second. `lab/races` models that with `-relay-wait 45 -relay-trips 5.5`.
Below 21 operators, the worst tilt found for k liars is about spread × k/(n-k-1), where the spread is the time from a transaction's first honest stamp to its last. `BenchmarkWorstTilt` in `internal/core/order` searches for it.

## With the first release

These were run on one shared machine at 3,000 tx/s, once each, and not again. Runs in which other work saturated the machine are left out; their waits were far longer.
The rows with no pushing had `pushAllowance` set to zero. The first table is the percent of races that five liars who plant cycles won, by the victim's lead in ms.

| Case | Rule | 0-2 | 2-5 | 5-10 | 10-20 | 20-50 | 50-100 | 100+ |
|---|---|---|---|---|---|---|---|---|
| Bodies pushed | **Tidewater** | 60.2 | 51.9 | 33.8 | 16.6 | 1.2 | 0 | 0 |
| The same, no bodies pushed | **Tidewater** | 53.8 | 67.2 | 52.5 | 27.5 | 3.0 | 0 | 0 |
|  | Median stamps | 74.0 | 77.6 | 74.9 | 50.2 | 16.8 | 0 | 0 |
|  | Majority edges | 53.8 | 56.6 | 52.5 | 34.6 | 11.6 | 0.4 | 0 |
| | races | 504 | 604 | 1,024 | 1,425 | 2,077 | 1,542 | 987 |

| Five liars, planted cycles | Spread of the liars' transactions, p50 and p99 | Bytes in per position | Races won from 10 ms |
|---|---|---|---|
| Bodies pushed | 133 ms, 526 ms | 738 | 4.6% |
| No bodies pushed | 238 ms, 588 ms | 642 | 7.5% |

These runs play other faults on the map and traffic of `workloads/races.json`, for 12 to 60 s each.
No promise was broken under any of them, and no forged receipt was accepted. A healthy network's p99 is 489 ms.

| Five operators | p99 to a verified receipt |
|---|---|
| Front-run, and lead | 627 ms |
| Also plant cycles | 870 to 950 ms. It is 1.3 s over 20 s in which that costs a change of leader. |
| Censor three makers and 5% of accounts, under an honest leader | Victims 12 ms above others in Tokyo, 23 above in London and 10 below in Virginia, over 2,000 or more each. The first few for which a client relies on a censor take over 1 s, which can set the p99 of a small site. |
| Fork their lanes, vote twice and forge receipts | 934 ms over 20 s. The feed stops once, for up to 0.6 s. |
| Withhold bodies, commit votes and receipts | 621 ms |
| Lead slowly, at 80% and 90% of the allowance | 821 and 834 ms. At 97% the leader is deposed, and that change gives 1.2 s over 14 s. |
| Reverse each 200 ms, with 150 ms of jitter | 758 ms, and every transaction is a batch by itself. |
| Keep silent, while a client sends to just the six farthest others | 926 ms for those, and at most 1,065 ms. |

Under chained cycles for 60 s, the feed's longest silence was 446 ms. Memory grows until the 256 MiB cache of recent pages is
full; with that cut to 32 MiB, an operator's live heap stayed between 134 and 166 MB.

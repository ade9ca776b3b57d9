# The speed of a refill

> **Partly replaced** by [Old data on spare cores](spare-cores.md).

[Spare cores](spare-cores.md) replaced the rates that this entry describes.

The target for a refill from peers is 400 MB/s on 8 cores. It is **missed**: a refill runs at about 65.

## Method

Five operators on loopback ordered 3.64 million calls in bundles, at 120,000 a second. One then started on an empty disk with 8 cores, and its idle peers shared 8 more.
It stored 860 MB. Times run from its start to `ready`, and the feed's part is read from the log, to the second. Other work kept the machine's load at 30 to 50, so runs vary.

| Build | Seconds, each run | Of which the feed | Its processor seconds | MB/s |
|---|---|---|---|---|
| Before | 25.3, 27.6, 27.1 | 15 | 45, 43, 50 | 32 |
| Before, with no limits on rates | 12.8 | 6 | 39 | 67 |
| Changes 1 to 3 | 24.2, 23.3 | 11 in the first | 48, 37 | 36 |
| Changes 1 to 4, and faster coding of reports | 17.4 | 8 | 33 | 50 |

The run with no limits was profiled.

| Work | Processor seconds |
|---|---|
| The feed: signatures | 5.7 |
| Hashing bodies and proofs, all of it twice | 6.0 |
| Writing | 1.4 |
| Reports: decoding, twice, and condensing | 9.1 |
| Reading the feed back, to condense them | 4.8 |
| Collecting garbage, two thirds of it on idle cores | 8.8 |

The target leaves 17 processor seconds for all of that.

## Changes

1. A page of bundles is hashed once. Its entries are worked out from its bodies, so checking one against the other proved nothing.
2. A copy of reports that reached its 192 MiB was blamed on its honest sender, which then rested, for twice as long each time. On a busy network nearly every copy is that full.
3. The fetcher's rate follows its room. Before, a crowded fetcher did not slow down at all.
4. A peer with room gives one refill all of its rate, not half.

A peer's total rate stays. Raising it would probe the links of every operator at once, where the fetcher risks only its own.
Verifying off the links' goroutines and more requests in flight were not built: four links already verify faster than four peers may serve.

A fifth change shares a short hole in the reports among all fetchers, where one took 1,024 blocks. For a new history of 792 MB, a refill took 12.8 and 15.7 s without it, and 11.6, 11.2 and 13.5 s with it, in alternate runs.
It gains nothing for a long history, which kept all fetchers busy already.

## The cost to trading

Five operators on loopback ordered 60,000 tx/s. One, with 6 cores of its own, was killed and started at once. The others shared 10 cores with the load. No call was refused or unanswered.

| Its disk | Seconds to `ready` | p50 and p99 before, in ms | From 1 to 6 s after the kill |
|---|---|---|---|
| Emptied, of 346 MB | 6.7 | 29 and 49 | 31 and 51 |
| Kept | 0.8 | 31 and 57 | 32 and 54 |
| Emptied | 7.2 | 30 and 53 | 34 and 68 |
| Kept | 0.8 | 29 and 51 | 29 and 45 |

## What limits it

With five operators the feed is bound by the peers' rates, and by the three seconds that its own takes to rise. Reports begin only after it.
They take one core for each peer, and half the cores at most. With all 8 cores in use, the processor time would allow about 200 MB/s.
Next would be to condense a copy as it is checked, and to fetch each range's reports while its feed is still in memory.

Neither 21 operators nor real links were measured. Nor was a refill near the peak load. Only unit tests cover the rules of room.

# The speed of a refill

The target for a refill from peers is 400 MB/s on 8 cores. It is **missed**: a refill runs at about 50.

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
3. The fetcher's rate follows [its room](../internal/store/README.md#room). Before, a crowded fetcher did not slow down at all.
4. A peer with room gives one refill all of its rate, not half.

A peer's total rate stays. Raising it would probe the links of every operator at once, where the fetcher risks only its own.
Verifying off the links' goroutines and more requests in flight were not built: four links already verify faster than four peers may serve.

## What limits it

With five operators the feed is bound by the peers' rates, and by the three seconds that its own takes to rise. Reports begin only after it.
They take one core for each 1,024 blocks, and this history had two such ranges with traffic. With all 8 cores in use, the processor time would allow about 200 MB/s.
Next would be to condense a copy as it is checked, and to fetch each range's reports while its feed is still in memory.

Neither 21 operators nor real links were measured. Nor was latency during a refill: the one attempt met a machine that was overloaded before the refill began. Only unit tests cover the rules of room.

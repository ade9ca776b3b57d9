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

# Steering the stamp clock

## The problem

Stamps from different operators are compared, so their clocks must be close, and clients set expiries by UTC, so they must stay near it. Following only the peers lets
liars walk everyone away. Following only the local wall clock lets one bad NTP step ruin a lane.

All figures are from the seeded simulation in `internal/clock/clock_test.go`: 21 clocks with up to 50 ppm of drift, and symmetric paths of 1 to 150 ms. Two attacks, by five liars:

- **Ratchet:** they always answer "far in the future", for 5 minutes, with 75 ms of jitter each way.
- **Two faces:** they tell half of the operators "future" and half "past", for a minute, with honest wall clocks scattered over 100 ms.

## Options

| Steer for | Pull towards UTC | Ratchet: from UTC | Two faces: apart |
|---|---|---|---|
| Median of the peers' clocks | none | 79 ms | 9.6 ms |
| Median | 1/8 | 5.3 ms | 34 ms |
| Trimmed mean | none | 115 ms | 0.5 ms |
| **Trimmed mean** | **1/8** | **7.0 ms** | **8.1 ms** |
| UTC alone | all | 1.4 ms | 40 ms |

With no pull, the liars turn measurement noise into drift: the error is still growing when the run ends. With all pull there is no feedback to exploit, but nothing draws
honest clocks together either. I first built the median with a pull (`ab346ea`) and expected under 10 ms apart. It gave 34: a median does not converge when liars give each
camp its own majority. The trimmed mean (`2bf0c6c`) halves the gap each round whatever they say.

The mean brought a fault of its own. A clock that had just booted a year ahead, on top of five liars, got past the trimming and moved the others by 7 ms. Values over 100 ms
from the median now carry no weight.

## What UTC is

The starting design anchors each operator to its own slewed wall clock. Then a wall clock that stays 10 minutes wrong drags its operator out of step in the end, however slow
the slew. So UTC is the median of the peers' wall clocks, and an operator's own only sets the starting value. It also has a veto on the one step that cannot be undone, forward
after a suspension. The price: if liars and wrong wall clocks together are a majority, they move everyone at 10 ms a second. That takes more than f faults.

## Measuring a peer

Probes measure monotonic clock against monotonic clock, and the answer carries the peer's present corrections. Old probes therefore stay true while everyone steers, and the
least delay in each direction can be taken over 8 s without adding lag to the loop. With 75 ms of jitter each way, good clocks stayed within 1.4 ms of true time.

Not measured: real lopsided paths. They bias every estimate by half their difference, and the pull lets a common bias grow about eightfold before it settles.

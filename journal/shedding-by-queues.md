# Shedding by the node's own queues

> **Replaced** by [Allowances](allowances.md).

## The problem

On [21 machines](fault-runs-on-real-machines.md), refusals outlasted a blackout by 15 s, with over half of the capacity idle. The governor
[steered by the lag](overload.md), which mixes the way round the world with the backlog.

I reproduced it with five processes on one core each: round trips 2.6 times the world map's (a lag of 0.9 s), 35,000 tx/s, 30% of clients
retrying, and all five killed for 5 s. The feed came back at 20 s, and the run ended at 40 s.

| Version | Refused after the blackout | Last refusal |
|---|---|---|
| Before | 376,109; 387,087; 438,375 | 37 s; 40 s (the last two runs) |
| Steering by queues alone | 391,025 | |
| And partly dead frames kept whole | 385,785 | |
| And just-expired frames held, and no shedding for a stall (kept) | 100,224; 84,540; 137,679 | 23 s; 21 s; 24 s |

My guess, that the slow ramp was the whole fault, was wrong. There were two more, fixed together, so I do not know their shares:

- The gateway took final and expired transactions out of a frame before naming it. A retry crosses those lines at different times at different
  operators, so each fetched the others' versions, and lanes waited a round trip. Without packet loss, fetches went from up to 400 a second to none.
- A stall with retries looked like a surge, so the door reopened already shedding. Shedding splits operators over frames, which caused the next stall.

## The governor

Probes through the replica's queue and the disk's, and the age of the block being ordered, give the queueing. Shedding starts only while that
and the lag both say so, and then holds it at 150 ms. A lag that the queues do not explain is the fallback. Wishes pass through the same poll.

| Tried | Result |
|---|---|
| Probing upwards by time alone | On a full core, every dip of the queue let the whole offer in. The share of processors in use now bounds the probe. |
| A fallback only past 1.35 s | In the model, a hidden queue swung between open and shut. It now starts 500 ms above the least lag. |
| Holding 300 ms | 29,641 tx/s against 56,865, one noisy run each |

## Twice the capacity: still a miss

`workloads/overload.json`, five operators on one core each, the generator on three, on a busy shared machine. They carried 110,000 tx/s in seven
runs of nine. Offered 220,000, three runs each, alternately:

| Version | Ordered, tx/s | Share; the target is 90% |
|---|---|---|
| Before | 63,238; 66,051; 66,521 | 59% |
| This governor | 59,350; 53,946; 61,031 | 53% |
| The same, and `Settle` works off waiting shares before it checks leftovers | 64,512; 68,457; 65,756 | 60% |

All the rest was refused explicitly, and nothing was refused 4 s after the offer fell. One run of the second row was checked, and kept every promise.
So **this governor orders about a tenth less than the old one in a standing overload**, unless signatures are settled as in the third row. The cost is mostly not in refusing:

- Signatures. Once any queue forms, `Settle` checks what peers' late words would have settled, which makes its own words later: up to 1.0 checks a
  transaction in place of 0.4. With the third row's change it is about 0.65, since frames that operators split over bring in a spare checker.
- Memory. Touching new pages took 15% of one profile, and an overload doubles what is allocated.
- Reading, hashing and answering a refused transaction took about 1.2 us, against 7 us to order one.

With the level fixed by hand, and the third row's change, 105,000 of 200,000 were ordered for 7 s, until one operator slowed to half its speed.

I did not build a path that refuses a frame unhashed. A refusal names each ID, and most frames hold a light account's transaction, which is listed by
the digest of the whole frame. That transaction also kept its whole frame alive in the feed's cache, up to 1 MiB for 130 bytes; it is now copied out.

## A steadier level: no gain, not kept

I guessed that the loss was mostly in the control loop. The level does swing, by up to tenfold in a second. The feed's lumps move the backlog, a small backlog is
refilled at twice the capacity, and on full processors the probe's bound rises with the probe. But the processors stay full throughout, so a swing wastes little.
With the level fixed by hand and no spare checker, about 84,000 of 220,000 were ordered: 76% of 110,000. Signatures took 37% to 49% of a core, and the gateway 22% to 28%.

I tried a gentler governor (bc71320): corrections over 3 s, at most 1.1 times the capacity and a six times slower probe on full processors, and 6% of play in the level.
I also tried charging the first spare checker its full cost once transactions wait 300 ms for their block. These are tx/s ordered of 220,000, in runs of about 30 s
with the heap touched beforehand, alternately within each series, on a shared machine:

| Series | Unchanged | Changed |
|---|---|---|
| The governor alone | 96,642; 71,406; 98,725 | 75,247; 73,733; 84,953 |
| The spare's price alone | 52,625; 49,160; 81,113 | 53,655; 73,904; 84,236 |
| Both, against the same three runs | | 72,316; 81,408; 76,257 |
| Both, all of `workloads/overload.json` | 65,020 | 66,209 |

The governor's runs vary less, but are worse than the old one's good runs. The spare's price fails `TestOneStalledCheckerLeavesLittleOver`: the wait does not tell
an overload from a stalled checker. Neither is kept. Other work on the machine moved the result more than either change, and the capacity was not measured again
for each run, so the runs near 98,000 do not show that the target is met.

One trace is worth following up. A late operator was distrusted, those who covered for it became late in turn, and a spare came in. One operator's share of
the signatures went from 0.40 to 0.75 while the rate fell to 50,000. Also, in a run whose heap outgrew the touched memory, the lag went to 4 s while it grew.

## Chosen first IDs

A secret salt needs operators to share a secret with liars. A cap on what was admitted depends on each operator's own decisions, so they would drift apart.
The meter instead counts each account's rate in seven classes of luck, from the offer alone, and a frame scores at least a third of its class's rate.
That takes the meter from 1 MiB to 4.

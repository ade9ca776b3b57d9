# Reopening the door without starting the advice

> **Replaced** by [Allowances](allowances.md).

## The problem

After an outage the door [reopens by degrees](fault-runs-on-real-machines.md#four-more-runs), so that saved-up retries cannot break promise 4. The governor took that narrow room for
an overload, and advised clients to hold back after any outage of 2 s. A review saw it in the model. The cure was known, but the advice might have been the very thing that
made the blackout on 21 machines pass, and the budget for real machines was spent. So I needed the failure, or at least its mechanism, on one machine.

## Method

`tidelab run workloads/reopening.json --tick 8ms` on an otherwise idle 32-core AMD EPYC virtual machine, with each of the five operators pinned to two cores. Builds ran alternately,
two at a time. A scratch change to the checker printed promise 4's longest wait, over every seventh position. Every run kept every promise.

| Door | |
|---|---|
| Wide | No narrow room, as at 4e7e728, which broke promise 4 on 21 machines. |
| Narrow | The narrow room governs the door and starts the advice (e5738be). It passed on 21 machines. |
| **Cured** | The narrow room governs only the door. |

## Figures

The longest wait of what was admitted after the blackout, with `--sessions 7 --rate-scale 0.8`. The bound is 5 s.

| Pair | First, s | Cured, s |
|---|---|---|
| Wide and cured | 4.2, 3.3, 3.1, 3.4 | 2.0, 2.1, 2.6, 2.4 |
| Narrow and cured | 2.1, 2.3, 1.9, 1.9, 2.2 | 2.4, 2.1, 1.8, 2.3, 2.2 |

Refused in the 11 s that begin 1 s after the short split heals:

| Load | Narrow | Cured |
|---|---|---|
| 150,000 tx/s, one session a site | 566,523\*; 42,752; 8,766; 113,069 | 8,867; 6,821; 7,128; 6,912 |
| 120,000 tx/s, seven | 0; 1,248; 62,478; 121; 123 | 3,467; 2,831; 0; 2,522; 0 |

\* The first run on a fresh machine, which was overloaded before any fault. That happened to the first run of every series, whichever door it had.

So the narrow door does the work after a blackout, and in these runs the advice added nothing to it. The needless advice came in some runs only, and then cost up to 113,000 refusals.
The cured door still refuses a few thousand at times, and at the lower load its median is the worse. Five operators are not 21, and the wide door came near the bound here without passing it.

## What the cure cost

A review found a case that these runs lack: a lightly loaded network whose operators come back slow, into a surge of retries. The door alone then admits all that
the narrow room allows, and the advice had been stopping that early. So the narrow room now starts the advice too, but only while the offer is over 1.25 times the known capacity.

The worst lag in the model of `internal/admit`, in the 8 s after the feed has caught up from an outage of 6 s:

| Usual load, of the capacity | Offer after, times the usual | Capacity after | Narrow | Cured | Kept |
|---|---|---|---|---|---|
| 27% | 3 | 30% | 0.66 s | 2.03 s | 0.66 s |
| 27% | 2 | 10% | 1.24 s | 2.25 s | 1.24 s |
| 15% | 2 | 5% | 1.31 s | 4.09 s | 1.31 s |
| 40% | 3 | 5% | 4.52 s | 4.52 s | 4.52 s |

With no surge the kept door does as the cured one up to 60% of the capacity. At 90% it holds back about 0.6 s of load. In two runs of each with `--sessions 7 --rate-scale 0.5`,
on 16 cores of a busy machine, both kept every promise, and neither refused anything from 2 to 4 s after the split healed. Neither has run on 21 machines.

Then the kept door (3403f66) ran alternately with the narrow one, by the method above, after one uncounted run of each. Every promise held.

| | Narrow | Kept |
|---|---|---|
| Longest wait of what was admitted after the blackout, s | 1.8, 1.9, 1.8, 1.8 | 1.7, 2.0, 2.0, 2.2 |
| Refused after the short split, at 150,000 tx/s | 64,871; 8,778; 86,280; 75,163 | 6,474; 15,869; 9,237; 5,485 |
| The same at 120,000 | 0; 52,060; 1,974; 0 | 0; 0; 156; 0 |

The wait is a tenth longer at the median. The narrow door's own runs in the earlier series reached 2.3 s, so that may be noise. The cure without the surge (63fc34e) is the loser.

## A wrong guess

My first trial had one session a site and took the longest wait of all. It showed no difference between narrow and cured, and I nearly stopped there. But it showed none between wide and cured either
(2.7 to 3.8 s against 2.8 to 3.3), so it could not have seen the harm. Each session paces its retries, so few sessions make a small flood, and the longest wait of all is set by start-up.
Run the known-bad build through a trial before believing that the trial clears a new one.

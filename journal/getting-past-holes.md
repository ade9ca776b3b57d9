# Getting past holes

> **Not used.** For what is, see [Cheap holes](cheap-holes.md).

## The problem

[Streams that ignore advice](keeping-promise-4.md#streams-with-no-window) got about a tenth of the peak in a surge.
The operators were the limit: the generator used three of eleven cores, and was mostly under 0.2 s late. An operator's profile was flat, with a quarter in the checkers, a quarter in the replica, and an eighth in reading and refusing.

A trace every 400 ms showed doors admitting about 50,000 calls a second, of which 15,000 were ordered. The rest died at the gate. The onset takes the level to nothing, which puts a hole in every chain. Three things then kept chains from getting past it.

| Cause | The trial |
|---|---|
| Chains wait 3 to 5 s. With the level held fixed, the gate was full after 2 s, and then put out about as many bundles as it took. Each was a new hole. | It holds 256 MiB, not 64. |
| The lane's window cannot grow at a lag of 1 s, and it woke the oldest bundles first, which had expired. | An expired bundle takes no room. |
| The governor's bound counted what the gate held as backlog. It shut the doors about every 2.2 s, sooner than a hole heals. | It counts only what the lane has listed. |

## What that gained

These are unchecked runs of five operators, with the traffic of `collapse-surge.json` and `--cores 1 --tick 8ms --sessions 2`. The load went from 117,000 calls a second to 260,000 for 11 s, and then to 52,000. Rates are in thousands, without the surge's first 3 s.
The two builds alternated, and so did the two variants. The machine was shared, and what it carried when healthy varied from about 100 to over 200.

| Clients | Build | In the surge | Of 52, from 3 to 5 s later |
|---|---|---|---|
| Ignore advice | Before | 10, 10, 20 | 44, 52, 52 |
| | **The trial** | 53, 28, 45 | 31, 52, 27 |
| | The trial, but expired bundles take room | 37, 13, 17 | 30, 52, 49 |
| | The trial, and doors do not wait for a cutback | 65, 29, 39 | 52, 52, 2 |
| Obey | Before | 193, 159, 112, 162, 144, 100 | All |
| | **The trial** | 105, 158, 86, 158, 155, 159 | All |

The guess that the doors' wait was the main cause was wrong.

## Why it is not used

**The targets are still missed, and recovery was slower in two runs of three.** An expired bundle can still be ordered, so the trial loosens two guards of promise 4. Its recipe was not run again. A promise comes before goodput, so the code is only in the history, as cdb1d3a.

A cut acts at once, but a rise shows only 3 to 5 s later, as a burst of all that waited. The governor raises the level while it sees no load, and the burst makes it cut again.
By the protocol's rules, a bundle that is listed after its expiry can also hold the horizon for the grace, and so lengthen every other chain's wait. That was not measured.
A cure must make a hole cheap. Doors could keep refused bundles unchecked, or operators could agree to withdraw one.

# Are the tests changed since 2ef7bf0 as strict as before?

A model that had written none of the changes read each one. A verdict rests on reading unless it names a run.
Tests that only gained cases, moved, or followed a new name or message are left out. No workload or seed changed, nor any demand of the simulator or the checker.

## Looser, and restored

| Test or judge | Change | Verdict |
|---|---|---|
| The witness | Took a `Cutback` on any stream, even a quiet one. | Doors send it only with `never=1`. The witness now demands that, and its rule for quiet streams is the old one. A door's test checks it too. |
| Four tests of a full disk | Get no extra room, since a start now punches holes. | Stricter where there are holes. But no test was left of a start without them, of the room that it asks for, or of a power cut then. `TestADiskWithoutHolesIsPrunedWithTheRoomThatItAsksForDespiteAPowerCut` has the old limits, on two of the six layouts. |
| Eleven tests of a chain's window, in three clients | Deleted with that window (1d490f2). | The governor's tests of the cutback demand the same of a burst, a step and a queue that has gone. None played an outage, which `TestTrapAnOutageLeavesNoCutback` now does. |
| TypeScript's test that a late chain holds back no light one | Deleted with the window. | It is back, as a test of two Streams like Go's twin. It fails if a chain is judged by the client's oldest call. Nobody else has read it. |

## Still looser

| Test | Change | Verdict |
|---|---|---|
| `TestAChainInAQueueKeepsMostOfItsPace` | Its nodes send a cutback, which they compute from the true demand. | **Easier, as the client no longer paces itself.** The limits are the same. In a run without the cutback, the chain used 60 to 81% of its pace, where the test demands 90%. A follower does not pass on the operators' cutback. |
| `TestLiarsAndAsManySlowOperatorsNeitherStartNorStopShedding` | The other operators must now say that they are open. | **Looser, on purpose.** With f operators dead or behind, f+1 wishes start shedding, where it took 2f+1. A new test shows that f still cannot. |
| `TestAResentBundleOfADeadChainGainsNothing` | As a known bug it wanted none admitted. Its cure allows the share that lots give. | **A smaller cure than it asked for.** Fair: a door cannot tell it from a chain that it began to read midway, and a new chain would get that share too. |

## As strict

| Test | Change | Verdict |
|---|---|---|
| `TestAChainOfFreshKeysThatHasWonGainsNothing` | No longer a known bug. | Stricter: the same limit, and more tricks. |
| `TestHistoryThatEveryDiskHasPrunedComesFromABucket` | Waits for its follower to listen. | Stricter: a node that is ready must now have its reports. |
| TypeScript's test of cancels in an overload | Waits for one cancel before it sends the next. | As strict. Nothing promises an order between them. |
| Python's tests of the window and of steady accounts | Deleted with their code. | Fair. Only format 1 has a window, and the cutback's scenarios cover steady accounts. |
| `FuzzHear`, the order's strained tuning, the time for touching memory, a leader's death during a join | Another set-up. | As strict. |
| The witness, on swaps near an outage | Demands a mark, where it only counted them. | Stricter. |
| The simulator | A byte on a closed stream costs 2 ns, and no frame. | Fair. A run of `BenchmarkDiscard` gave 1.7 ns. |

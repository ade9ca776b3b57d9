# Clients that ignored advice cut the network to a tenth

**Partly fixed.** The network now orders about 28% of its peak in such a surge, against 17%, and one run of six still fell to 15%. The target is a half, and recovery is still slow.

**Found by** earlier load tests, and listed again by a model tester.

**How it showed.** Five operators of one core order about 100,000 calls a second. Offered 286,000 by Streams that ignore advice, they ordered about 17,000, and at times 7,000.

**Cause.** A trace counted each call's fate at one operator. In the collapse nine tenths of what was admitted waited at the gate, behind a hole, and most of that died there or just after it was listed.
A hole heals only when the horizon passes it, which took 4 to 5 s. So a chain is served only if it wins through every dip of the level, and the level fell to almost nothing every few seconds. The brake, the fear of a hidden surge and the lane's window each did that.
At the onset the doors also waited for a cutback until they were so late that each refused by itself. Up to 88,000 calls a second then had to be relayed.

**Fix.** On full processors, chains keep 70% of what became final in the last 2.5 s, whichever part asks for less. The backlog still shrinks at that rate, and doors still shut at a lag of 2.5 s. Late doors on processors that are over 90% busy no longer wait for a cutback.

## Measurements

These are unchecked runs of `collapse-surge.json` with `--cores 1 --tick 8ms --sessions 2 --ignore-advice`, three side by side on 32 cores. Each figure is one run's thousands of calls a second, from 12 to 20 s. Runs in which the host took away over a tenth of the processors are left out. A star marks a machine's first run, which is slow because its memory is untouched.

| Design | Offered 220 | Offered 286 |
|---|---|---|
| Before | 10 to 21, in ten runs | 8\*, 9\*, 15\*, 7, 11, 14, 16, 16, 20, 22, 30, 31 |
| A level fixed by hand, at 0.15 to 0.25 | 42 to 62 | |
| The floor, on any processors | 27, 38\*, 40 | |
| The same, and doors never wait | 26\*, 28, 41 | |
| That, with a gate of 256 MiB that wakes faster, and a level that rises slowly | 37, 39, 42 | |
| The floor, and late doors do not wait at over 80% busy | 25, 33, 40, 42 | 40, 44, 65 |
| **The same at over 90%** | | 15\*, 32\*, 15, 21, 27, 31, 34, 39 |

80% did better, but it had a simulated Stream that heeds advice refused for seconds (`TestStreamsInASurgeCutBackSoThatNoDoorRefusesThem`). So the fix had 90%, until [a deeper cutback](bug-cutback-leaves-a-queue.md) let the usual 80% replace that. With 90%, real clients that heed advice got 92 in one run, against 81 to 99 before.
With one operator dead (`collapse-die.json`) one run gave 19, against 4 and 18, so **that still collapses**. `collapse-liars.json` gave 53, against 40 and 42.

These gained nothing that three runs could show: a level that falls slowly, no fear of a hidden surge, a gate that wakes only while nothing queues, and late doors that refuse more gradually. The larger gate showed no gain by itself.

**Cost.** A backlog on full processors drains more slowly. In the model the longest wait went from 2.5 to 2.75 s.

**Tests.** `TestNoDipOfTheLevelHolesMostChainsOnFullProcessors` saw 8% of the capacity without the fix. `TestFullDoorsThatFallBehindDoNotWaitForACutback` saw a wait of 1.3 s.

## What is left

- An onset that takes the lag past 2.5 s shuts the doors, which still holes every chain.
- A Stream that never pauses must have 4 s of backlog ordered before it is current again. At two thirds of the peak, the full rate came back only about 8 s after the surge.
- At twice the peak the simulator does not collapse: it orders 70 to 85% of what it does for clients that heed advice. It charges nothing for the gate.

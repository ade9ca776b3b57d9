# One limit on a lane's backlog

> **Partly replaced** by [Allowances](allowances.md). Its steering is gone.

## The problem

A model tester found that [one dead operator and one slow one stall a burst](bug-one-dead-one-slow.md) for up to 21 s. Five limits already stood on the backlog. Four were rates that only shaped a wish, which the poll could outvote, and the strictest was off for a second after any stall.

A review proposed one count instead: a lane lists nothing new while more waits than became final in the last 2 s.

## What was tried

Five operators ran on four cores. The load stepped from 15,000 to 40,000 calls a second as one died and another kept a ninth of its core. Other work kept the machine's load average between 60 and 250, so the runs are noisy. The backlog is in units of `backlog.Cost`, and the slow operator clears about 6,000 a second.

| Design | First backlog | Longest block, in s | Bundles over 5 s |
|---|---|---|---|
| 5e0f9c8c | | 19.8 | 31,373 |
| The review's trial, in calls, on a machine that carried under half of the steady load | | 7.2; 7.6 | 8,718; 3,528 |
| In cost, and the wish follows it | 35,000 | 4.9 | 3,217 |
| 2.5 s at the last second's rate, kept by the desk | 40,000 | 5.3 | 7,740 |
| Less while a needed operator trails by 250 ms | 44,000; 31,000 | 5.2; 4.9 | 4,519; 3,329 |
| The same at 125 ms, after round trips are taken off | 24,000 | 6.4; 3.3; 4.7; 4.9 | 6,452; 0; 2,801; 1,283 |
| **Room is given out over a second, and doors do not wait for a cutback past it** | 21,000 to 24,000 | **3.7; 4.4; 3.6** | **None** |

The trial failed for two reasons. The level stayed open while the lane refused, so the slow operator went on checking every frame. And each block that ended a long wait made room for as much again.

It also broke what the governor's model demands. A lane's refusal is blind, so a flood that filled the window shut out steady makers: they got 80% in pulses. A pause of 1.5 s at half the capacity caused refusals, and so did a step at a lag of 1.15 s. A burst on an idle network would have been refused too.

## The design

- **The limit** is 2.5 s at the lower of the last second's rate and that of the last 2.5 s.
- **It binds on evidence.** To that is added an allowance, which drops to 2,500 when a wait is 0.4 s over the usual one. It then doubles each second.
- **A straggler** is seen in acknowledgements about 0.3 s before the watermark shows it. The allowance then goes, and the limit is twice the usual wait and 0.4 s. Liars can bring that about only beside a slow honest operator, and the load may still double.
- **A missing leader** stops the window's clock, since n−f operators acknowledge on time.
- **Final means stored.** A simulated operator whose archive was 2 s behind had an empty window.
- **Room is given out over 0.6 s.** A second, as in the table, slowed the return after an outage.
- **The desk keeps it for clients**, by count, and by the same lots as the level. The lane keeps it for the gate, relays and the sweep.

It replaces the old `bound`, the governor's cap at 2.5 s of its hope, and the gate's own window.

## What could not go

Without `brake`, full processors admitted 20,000 a second at a lag of 2.2 s in its test. Without the narrow room after an outage, retries took the model's lag to 1.7 s, where its test allows 1 s. Both stay, and so does `fitting`, which keeps to the ledger's room.

## Steering that wound down

The change moved one simulated surge from 1,293 a second to 1,083, under its test's 1,200. The trace showed an older fault. A queue stands for seconds after the doors have cut back enough, and the capacity was steered down all that time, to 1,015 while the feed carried 1,600. It now stops at a quarter above the window's rate. That raised all of 12 seeds, from a mean of 1,342 to 1,429. Before the window the mean was 1,359.

Leaving usual rates out of a surge that is feared to hide in the sockets was tried first. It gained nothing, and frames then stayed in the sockets for 2 s.

## What is left

A ninth is at the edge: with the finished design, two runs of four still broke the promise, for 1,547 and 3,825 bundles. Their longest blocks took 4.1 and 4.7 s. About 0.3 s of a burst is listed before any operator can know of the slowdown, and that must be ordered at the slow one's pace. A slower operator or a steeper burst still breaks the promise. So does an operator that spends all it has on reading what it refuses: `TestASurgeIsFinalInTimeThoughANeededOperatorCanHardlyReadIt`.

The rate still swings, and the network orders about 3,000 calls a second where the slow operator could clear about 4,500.

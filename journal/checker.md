# Judging every pair without visiting every pair

Times are from a 32-core machine at a load of 25 to 55, one run each.

## The problem

Promises 3, 6 and 7 are about pairs, and a run has tens of millions of transactions. A checker that recomputes the order would share the rule's mistakes, and a sample would miss
the one swap that matters.

## One search for three promises

Every breach of the three is a position B with a later position A that no honest lane puts after it. So the checker finds all such pairs, and then asks of each whether the batches
differ (3), whether the faulty lanes agree too (6), and whether the stamps are wholly apart (7).

If A is no later than B in every honest lane, then every rank of A's honest stamps is no higher than B's. Two ranks, the (f+1)-th and (2f+1)-th, discard nearly all candidates,
with no limit on how far apart the two are. A seeded test matches the result against comparing every pair.

Who is honest is not sharp at the edges of a fault, and I expected false alarms there. There can be none: the order does not know who is faulty, so it owes its promises to every
choice of f lanes. The choice only decides how strict the check is.

## A tree, or a scan

I expected liars to defeat the scan, since they shift each site's transactions by tens of milliseconds, which is thousands of positions. So I also built a k-d tree over the stamps.
CPU time of the search alone, for 600,000 made-up transactions at 150,000 a second in 21 lanes:

| Case | k-d tree | Scan |
|---|---|---|
| Healthy | 0.13 s | 0.16 s |
| Five liars, resisted | 1.0 s | 1.8 s |
| The same with 75 ms of jitter | 1.7 s | 3.2 s |
| Five liars who prevail, so that inversions abound | 7.8 s | 7.1 s |

The rest of the check costs about 4 s on that input. A factor of two on one step was not worth 140 lines in the program that everything else is judged by.
The tree is in `e844ff7`, and went in `24254b2`. The scan's cost for each transaction grows with the rate, so liars at 1,000,000 a second would be a reason to bring it back.

## Memory, not windows

Streaming by window would bound memory, but a lost receipt or a late duplicate can be any distance from its twin, and the clients' records come in no order. Flat arrays without pointers
take about 310 bytes a transaction at n = 21, so 60 million should need about 19 GB and a quarter more for garbage. That size has not been run.

| Run | Cores | Time |
|---|---|---|
| 10 million made-up transactions, 21 lanes, no sockets | 6 | 20 s |
| 910,000 real ones, 5 operators, over sockets | 6 | 2.5 s |

## What it takes on trust

- "Received" is the signed stamp. The times taken outside the operators are reported beside the stamps and do not fail a run, because on a starved machine every operator stamps late.
- Each body and each block of reports is read from one operator, not all. The others are held to it by their last certificate.
- The signatures of the lab's own valid transactions are not verified again. Those of all others are.
- It does not model the cap on a lane's lonely entries, and so caught the breaches that led to [bars](lonely-cap.md).

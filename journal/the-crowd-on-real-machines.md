# The crowd on real machines, and the operator that cannot come back

**Problem.** `tidelab solo` has stand-ins that never stall, and no operator in it ever restarts. Only real machines could show what 21 rebuilt operators do to each other.

[The page of earlier figures](figures-of-earlier-commits.md#on-real-machines) has the method. The hosts were busy: the same work kept one operator's voting goroutine 28% busy and another's 79%, and some lost a third of their time to other guests.
Each run is one run, on machines that changed between runs 4 and 5 and between 6 and 7. So no difference below is a clean measurement of one change.

## Every run

| | Code | Operators | Result | Checked |
|---|---|---|---|---|
| 1 | 5e73665 | 5, with 8 doors each | p99 850 ms at 150,000, and 0.9 to 1.2 s at 270,000. At 400,000 the largest maker's generator was full. It also showed that runs of different lengths in one slot were taken for a clash. | No |
| 2 | ce39131 | The same, with flatter makers | About 350,000 offered, since four generators failed to connect. p50 1.3 s, and a tenth refused. The voter was 80% busy. | No |
| 3 | After 98013ec | 21, with 5 doors each | p99 0.9 to 1.1 s at 150,000. One operator fell behind for good. Then five were killed, and a third was refused. | No |
| 4 | After a5a096b | The same | Five operators fell behind within 20 s, with no fault, and never came back. | No |
| 5 | With links that [wait for frames](the-burst.md) | The same | p99 844 ms. With five killed, 940 ms and nothing refused. The five did not get back in step in 16 s. | Passed |
| 6 | And old data waiting after a join | The same | Nothing refused with five killed, but p99 1.5 s. None of the five was in step after 30 s. | No |
| 7 | 8641567 | The same | p99 784 ms, with two operators behind already. Five lost power: 38% refused. One of the five came back, in about 20 s. | **Failed** promise 4: 36,372 |
| 8 | And frames kept for 6 s, and wanted once | The same, with the seed of 7 | p99 739 ms, with one operator behind already. Five lost power: 16% refused. Two came back, in 11 and 20 s. | **Failed** promise 4: 89,327 |

In runs 7 and 8, six or seven operators were out at once, which is more than promise 4 allows for. That explains the failure and does not excuse it: the sixth was only slow, and should have caught up.
In run 8 the largest maker's generator also ran 2 s late and left 790,000 transactions unanswered, and the breaches that the checker printed came just as the delays were being lifted. How many were earlier is not known.
No receipt was lost or moved in a checked run.

Under that overload 1.1 and 2.8 million transactions were ordered ahead of an earlier one of their own client, against 96 in run 5. [Refusals allow that](../docs/clients.md#the-order-of-your-own-transactions), but nobody expected so many.

Three more runs were lost: the generators started before the doors, then opened only 60 connections a second across real distances, and once had too little time. All of this took about 780 core-hours.

## Why an operator that trails stays behind

A healthy voter sees each segment once, with every run found by its link. One that has missed frames does five things more for each of 57,000 frames a second: wants it, asks, takes the answer, looks it up in 20 waiting segments, and relays it.
That is two to three times the work, while it must also go faster than the load. After 1.5 s without a block it took the next checkpoint, and began again.

| Change | What the profile or the log showed | What it gained |
|---|---|---|
| Backfill and copies of reports wait until the head is reached | They took 80 MB/s of a link that carries little more | Nothing by itself (run 6). It did expose that a watch in a skipped hole went unanswered until its transaction expired |
| Small holes are exempt from that | Of 100,000 simulator seeds, five left a client unanswered for 7 s after a join | Those five pass |
| Waiting segments are looked up again on the Find stage | Searching and hashing were 27% of the voter | Searching was then 13%, and hashing not among the 40 largest |
| No relay while trailing | Noting listings was 16%, and all that it listed was stale | No longer among the 30 largest |
| No peer is charged, segments wait 6 s, and a first block has 3 s | By reading: dropped segments were charged to honest peers faster than their allowance refills | Not measured by itself |
| Frames linger for 6 s, not 2 | Reviving expired runs was 8% | No longer among the 30 largest |
| A long segment is not stated if its first run is wanted already | Stating wants was 22% | 10% |

The voter is still full in a returning operator. Two fifths of it is now the fetcher: a map entry, a heap entry and a request for each frame.

**What should cure it, and was not built.** A node that trails should ask one near peer for its own lane with the bodies spelled out, as a stream. Every lane lists nearly the same runs, so that brings them all in order, with no table of wants, and the links find them.
This matters more with our own clients than with the lab's, since they may send nothing to an operator that has turned them away until it is ready.

## Wrong guesses

- I blamed backfill, since it was the largest number in the counters. The voter was full with or without it.
- I read the first collapse with five dead as a fault of the change of leader. The logs showed a sixth operator that had been out for 20 s, unnoticed, because 20 of 21 hide it.
  Any run with five dead must first show that all 21 were in step.
- Giving the operators 12 GiB in run 4 changed nothing.

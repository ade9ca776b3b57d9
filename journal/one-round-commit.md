# A commit in one round

> **Not used.** For what is, see [The agreement protocol and its quorum](agreement-and-quorum.md).

**Problem.** At 150,000 tx/s on the world map a receipt takes 439 ms at p50 and 519 at p99, and the aim is 400 and 500. Nearly all of
that is the network. [An estimate](agreement-and-quorum.md) said that one round of votes in place of two would save 63 and 56 ms.

**Choice.** It was built, it saves that much, and it is not kept. It is safe with 5 faulty operators of 21 where two rounds are safe
with 8. An old disk that goes unnoticed counts as faulty, so with five liars one such accident could undo a receipt. Released clients
would also refuse its receipts. The code is in the history, at 0bfb844; the merge 0c8a06c leaves it out.

## What was built

An operator orders a block as soon as it has prepared it, and signs the result in an early vote, which has its own purpose. A fast
quorum of those is a certificate. Prepares and commits go on beside it. Such a block may be final before anyone holds its prepare
certificate, so four rules let the next leader find it:

1. An early vote needs a certificate of its own view. Recovery then concerns one view and one chain, above the opening's certificate.
2. A timeout signs a trail: the hashes from its certificate up to its last early vote, 48 at most. The trail is on disk before the vote leaves.
3. A view starts from the end of the longest trail that more than half of its opening share. Its voters first fetch and check those blocks.
4. Until a view has a certificate, an operator's trail is that of its opening. Otherwise an operator with an empty disk, though it
   keeps silent until a later view, would then testify against its own vote.

## The bound

With a fast quorum F and b faulty, any q timeouts hold at least F - b - (n - q) honest voters. They must be more than half, so
**b < F + q/2 - n**. For b = f that gives F = n + f - floor((q-1)/2): 5 of 5, 8 of 9, 19 of 21 and 93 of 101.

Waits are simulated, as p50/p99 in ms with the leader in Oregon (`go test ./internal/consensus -run StudyOneRound -study -v`).

| Path | Safe with | All up | One dead | Two dead | Three dead | Votes checked a block, all up |
|---|---|---|---|---|---|---|
| Two rounds of 15 | **8** | 334/391 | 339/395 | 368/400 | 373/412 | 28 |
| Two rounds of 14 | 6 | 302/347 | | | | |
| One round of 21 | 7 | 302/338 | no gain | no gain | no gain | 43 |
| One round of 20 | 6 | 276/337 | 304/341 | no gain | no gain | 38 |
| One round of 19 | 5 | 272/337 | 278/340 | 308/351 | no gain | 35 |
| One round of 18 | 4 | 261/318 | 275/340 | 282/344 | 309/352 | 33 |

Under the other seven leaders 19 gains 69 to 88 ms at p50 and 40 to 103 at p99. While all are up, **20 is the better buy**: it has the margin
of a quorum of 14 and nearly the gain of 19.

Two variants were worked out on paper only:

- **Leave out a leader that signed two chains.** If trails carried the leader's signatures, a conflict would prove it faulty, and the
  opening could wait for q timeouts from the others. Each margin rises by one. So 18 can keep the promise of 5, and **only 21 of 21
  keeps the margin of 8**. That gains 32 and 53 ms, which would leave p50 at about 407, and any one slow operator takes it away.
- **Wait for more timeouts until only one chain can be final.** That can keep 8 with 19 votes, but a lying leader that splits the 16 honest
  operators in halves, with its allies then silent, stops the network for good. That breaks promise 4.

## Measured

21 processes sharing three cores, with `workloads/world.json` at 100 tx/s and a 100 ms tick, alternately. Every run was checked.

| | p50 (ms) | p99 (ms) | CPU a transaction (us) |
|---|---|---|---|
| Two rounds | 510, 543, 528 | 586, 621, 604 | 1,216, 1,265, 1,230 |
| One round of 19 | 450, 464, 451 | 514, 537, 520 | 1,242, 1,288, 1,238 |

At 400 tx/s and a 50 ms tick the cores were full. The p50 was then 600, 526 and 532 against 514, 513 and 490, and the p99 was 731, 731 and 629
against 1,012, 657 and 633. Waiting for 19 means waiting for the third slowest, so expect less gain under load.

On 21 machines at 150,000 tx/s, alternately, with 14 scored seconds a run. These are the generators' own figures, and were not put through the checker.

| | p50 (ms) | p99 (ms) | CPU a transaction (us) |
|---|---|---|---|
| Two rounds (06ef611) | 436, 435 | 505, 490 | 14.4, 14.0 |
| One round of 19 (3e68470) | **375, 372** | **436, 446** | 18.2, 17.4 |
| Two rounds, with [second routes](lossy-links.md) | 437, 436 | 459, 470 | 15.9, 15.1 |

So it would meet both aims, and second routes meet the one for p99 at no cost in safety. On machines that also ran the generators, one of them with two
operators, it gave p50 444, 402, 395 and 428, and p99 759, 624, 572 and 920, against 460, 448, 448 and 618, 560, 695. The leader's death at 400,000 tx/s was not timed with it.

## What else it costs

- **Signatures.** An operator signs four things a tick in place of three. With three dead it checks 44 votes a block and gains nothing.
  A certificate grows by 260 bytes.
- **Rewinds.** A new leader builds on the old one's blocks only if it has them. When the leader's links failed up to 10 or 50 ms apart,
  7 of 20 deaths made 2 to 12 operators undo a block, against none with two rounds. A clean death undid nothing. The simulator saw 958 rewinds in 15,813
  changes of view, against 17 in 5,323. A rewind orders everything since the last checkpoint again, up to 2 s of traffic.
- **A longer pause.** Output was further ahead when it stopped, and a view's first block takes two rounds. The pauses below leave out the time to rewind.

| Longest pause (ms) | Two rounds | One round of 19 |
|---|---|---|
| The leader and the next four die | 598 | 636 |
| The leader turns slow, empty or invalid, or withholds blocks | 564 to 587 | 655 to 681 |
| Five liars starve three operators | 750 | 915 |
| The leader's links fail 0, 10 and 50 ms apart (worst of ten) | 524, 542, 732 | 616, 817, 955 |

- **An upgrade of everything.** Every client must learn the new certificate first, and all operators must change together.

## Checks, and what they found

3,000 seeds of the simulator passed, as did 2,400 of `TestChaos` at n = 5 and 9 and 210 at n = 21. The model is safe for three views (25.9 million states) and for
two views with three wiped disks. It fails with a fast quorum of 4 of 5, without rule 1, 3 or 4, and with early votes after a timeout.
Three views with a wiped disk, and two views of two blocks, were each stopped unfinished at 73 million states. Both are safe when limited to
runs in which all vote early before they time out. The model forks only at the genesis block, so it does not cover trails above a later certificate; a test does.

- One seed of the simulator found an honest operator voting early twice at one rank, when a rival of its block was certified.
- My first test of recovery passed without the rule, because repeated prepares made a certificate after all. Sixty seeds of `TestChaos`
  pass without it too: an honest new leader usually builds on the right blocks anyway.
- I expected every dead leader to cost a rewind. Only one that dies with messages unsent does.

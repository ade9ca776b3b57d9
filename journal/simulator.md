# The simulator

The replica, the lanes and the history worked end to end but had hardly met a fault. Each package had tests against fakes of its
neighbours. Nothing ran them together from a seed. All figures here are from a shared 32-core AMD EPYC, often at a load of 30 to 120.

## Making a seed cheap

An operator signs three things a tick and checks 3(n-1), so I expected signatures to be nearly all of the cost.

| Option | Cost of a seed | Why, or why not |
|---|---|---|
| Check every signature | Not measured | Checks outnumber signings n-1 to one, and each costs about twice as much. |
| Remember the signatures that this process made (`Genesis.Remembering`) | 0.21 to 0.27 s | Chosen. Signatures stay real and no verdict changes; anything not remembered is checked. |
| A hash in place of Ed25519 | Not built | It could save at most the 25% that signing still takes, and it puts a way to turn signatures off in a public package. |

My guess was wrong once checks were gone: the profile is flat (signing 25%, allocation 18%, reading exports 11%, the disk 6%).
Three seeds in four use a 100 ms tick, and one in ten has nine operators. Both bugs that needed long stretches of a lane came from
the 20 ms seeds, so those stay at one in eight.

## What the first draws missed

- **No rewinds at all** in the first 200 seeds. A new leader inherits the old one's blocks, so random partitions almost never make a
  certified block lose. The `coup` and `tangle` faults brought 117 in 2,000 seeds.
- **A calm with everybody alive hides stalls.** Bug 9 needs f operators to stay dead, so that the quorum needs the laggard.
- **Twins alone are polite.** Bugs 6 and 10 came only with twins that sign nonsense.

## Bugs

A seed belongs to the code of its minute and does not replay today, so each bug has a named test. For 1 to 5, 7, 9 and 10 I undid the
fix in a copy and saw the test fail; the tests of 12 to 14 failed before their fixes.

| | Bug | Effect | Found by | Test |
|---|---|---|---|---|
| 1 | A leader that took a lane through a restart counted segments that voters never trace. | One twin stopped the chain for good. | Seeds 121, 1214, 1762, 1159. I fixed 1 and 2 together, so cannot say which seed had which. | `TestACutThroughARestartIsValid` |
| 2 | A block's segments were fetched by height, and other branches filled the answer. | Views failed one after another. | The same | `TestABlockGetsItsBranchAmongManyOthers` |
| 3 | Pruning, or a lane's restart, dropped old segments of a block that was prepared but not final. | Seen as a broken export. By reading, a lying leader could have all voters drop a certified block. | 1335 | `TestAValidCutKeepsItsOldSegments` |
| 4 | After a restart, a segment whose bodies were logged late let the mark pass its first run record. | A second restart lost segments that the operator had voted for. | 2277 | `TestASegmentOutlivesTwoRestartsWhenItsBodiesCameLate` |
| 5 | An operator that saw f+1 leave a view never asked for a renewal. | A liar's timeout, sent to one operator, silenced it for good. | 2383 | `TestANodeThatOnlyALiarLeftWithAsksToVoteAgain` |
| 6 | Segments from the far future were dropped and fetched again. | Honest operators handed them round for ever. | 167 and about 1% of seeds | `TestASegmentFromTheFarFutureIsNotKept` |
| 7 | Ordering counted as progress while sealing was stuck on bodies. | A laggard waited 6 s, not 1.5 s, to join. | 406 | `TestALaggardThatCannotGetBodiesJoinsPromptly` |
| 8 | An export failed after a join that missed exactly one block, and answered 200 with nothing for pruned reports. | Audits failed. | 1131, 22 | `TestAnExportPassesOverAJoinThatMissedOneBlock`, `TestAnExportOfWhatIsDeletedSaysPruned` |
| 9 | A checkpoint that is final through a descendant cannot be joined from, yet all before it was pruned. | With f down, a laggard could neither replay nor join, and the chain stopped for good. | 7594 | `TestALaggardIsNeededAfterCheckpointsWithoutCertificates` |
| 10 | A replayed segment was dated by its frontier, which a liar sets. | It was never pruned, and held back the start of recovery. | 4145 | `TestAReplayedSegmentFromTheFarFutureIsDropped` |
| 11 | A stopping node dropped events at random, so a stage's result could overtake a dropped one. | A panic on the way down. | A panic in CI; the cause is from reading, not from reproducing it. | `TestNoEventIsPostedAfterAStop` |
| 12 | Retention spared only the newest checkpoint's window, and the one on offer could be older. | As 9, with retention on. | 107352 | `TestALaggardIsNeededAfterCheckpointsWithoutCertificates` |
| 13 | For one tick after its renewal, a stale operator said it was in step but listed nothing. | An admitted transaction was dropped. | 109721 | `TestWhatAnOperatorAdmitsAsItComesBackIsOrdered` |
| 14 | A stale operator fetched its own segments back, restarted again, and went on from the agreed tip. | **An honest operator forked its lane.** | 120425 | `TestTrapAStaleOperatorThatRestartsAgainDoesNotForkItsLane` |

No seed has shown a receipt lost or moved. [The large sweeps](#the-count) found more bugs.

The fix for 9 keeps eight checkpoints at most. [Closing the findings](simulator-findings.md) has what stops a ninth.

The fix for 14 is blunt: a disk that was ever stale restarts its lane at every start. A record of which segments were signed here would be
exact, but changes the log's format.

## The count

| Commit | Seeds | Failed |
|---|---|---|
| c632a23 | 22,597 | 0 |
| 557ae0d, the same code | 105,800 | 6 |
| 8c93aa7 | 34,240 | 1 |
| fa1efdc | 101,200 | 1 |

The clean first sweep had made me confident, wrongly. The larger ones ran on many machines, from seed 1,000,000, 3,000,000 and 4,000,000 plus
10,000 for each machine.

| Seed | Cause | Outcome |
|---|---|---|
| 1260452 | A restarted lane left out what had expired while pending, and listed it later. With one liar that made f+1 witnesses: **a breach of promise 3**. | Fixed in 8e142b9. |
| 1023421 | A power cut kept a checkpoint but not the record that moves the log's mark. A second restart then lost synced segments. | Fixed in 37d3295. |
| 1191888 | A lying leader's invented tip took up a lane's only fetch, and the chain stalled. | Fixed in 121eb55. |
| 1390765 | Two operators fetched a dead lane from each other for ever. | Fixed in 121eb55. |
| 1192300, met while fixing those | A voter held a liar's old tip that the leader had pruned, and refused three views for its acks. | Fixed in 8c93aa7: only tips at or above the watermark bind a cut. Those include 2f+1 honest ones. |
| 1071158 | Two joins in a row dropped a pending transaction's only body. | Fixed in 1583834. |
| 1001031 | The judge took a resent vote for a new one, as no link had been up for the first. | Judge replaced in b4f08f3. In a separate review it caught every mutant seed that the old one did. |
| 3040158 | The judge demanded positions that every peer had rightly pruned. | Judge replaced in fa1efdc, and reviewed likewise. |
| 4081845 | A restarting lane drops the bodies of second signatures on IDs that have a position. If a block takes the old chain, their references stay pending until abandoned. | [Fixed](simulator-findings.md). |

The first sweep covered 121 simulated hours, 220,368 starts, 119,662 view changes, 5,347 joins, 833 rewinds and 6,485 stale disks.

| After the storm | p50 | p99 | Longest |
|---|---|---|---|
| Receipts resumed | 0.6 s | 3.2 s | 7.4 s (seed 134365) |
| All were back | 0.6 s | 8.2 s | 57.8 s (seed 151850) |

So a few runs missed the target of 5 s to resume. [The causes, and today's figures](simulator-findings.md#resuming-within-5-s).

## Failures that changed the simulator and not the system

- An operator that was suspended **and** had a wall clock a year out came back at 1% of real time (seed 8421). That is the clock's
  rule, since only its own wall clock may vouch for a step. The simulator no longer draws the pair, and the docs say so.
- The judge blamed honest answers to a liar's garbled request, counted memory right after a backlog and while liars still listed,
  and took a suspended operator's own clock as proof that it was current. A probe was rightly refused by a door whose clock was 0.9 s slow (seed 100339).

## It can fail

Each rule was removed in a copy, and seeds were run from 1.

| Removed | First seed | Caught as |
|---|---|---|
| Sync before a signature leaves | 3 | two prepares at one rank |
| No vote after a timeout | 1 | a commit after a timeout |
| The check for a stale disk | 15 | a stale disk taken for current |
| A quorum above 2n/3 (made 2f+1) | 230 | two final blocks at one height |
| One position for an ID | 1 | an ID with two positions |
| Bodies on disk before a commit | 1 | an operator halts |
| The order (each block's output reversed) | 1 | promise 3 |
| Unpinning old checkpoints | 1 | memory |

The 60 seeds of `go test` would not have caught the smaller quorum.

## Other runs

- 24 scenarios with a burst of 45,000 transactions just before a fault, to fill segments and cuts, in a copy with a cruder judge:
  no stall. Three seemed to break promise 3 because that judge could not read parts of frames, and passed once it could.
- Fuzzing on one core: 2.6 million messages into a running network, 2.2 million exports, 0.7 million logs. Nothing found.
- `workloads/mishaps.json` at a fifth of its rate under the race detector: no race. It missed promise 4's deadline after the blackout, on three
  cores at a load of 118.

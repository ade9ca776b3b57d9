# Waits under liars

**Problem.** [At full size](bundles-at-full-size.md), five front-runners who led and planted cycles made the median wait about 2 s. The target is a p99 of 1 s. How much of that is the protocol's own?

## Where the time goes

Medians in ms, one run each, of `cartel.json`'s map and liars with shorter phases. One machine is 21 processes on 16 cores.

| | Send to key | Key to block | Block to receipt |
|---|---|---|---|
| One machine, 4,000 tx/s, healthy | 76 | 13 | 352 |
| The same, with five that lead and plant | 79 | 268 | 490 |
| The same, with five that reverse | 77 | 41 | 367 |
| 21 machines, 400,000 tx/s, healthy | 83 | 45 | 610 |
| The same, with five that lead and plant | 92 | 312 | 1,188 |

So at a light load the attack adds about 400 ms, and the median is 844. Its p99 was 1,025 ms in the best 2 s, which **misses** the target. Clients' windows held back 5% of calls.
The 138 ms more from block to receipt was not taken apart. The rest at full size comes only with load.

## Successors that are behind

A successor had only to be heard. In the full-size run the seat went to an operator that entered its own view 690 ms after the rest, and was deposed 100 ms later.

Each lane's acks show how far its author holds the others. A successor must now trail a quorum's watermark by no more than half the limit on silence. The mark is a quorum's, so lag that all share rules nobody out. It needs no message or timer.

In `TestSuccessorsThatAreBehindArePassedOver`, the leader of 21 dies in silence and the next two are 1.5 s behind. Output paused for 1,506 ms over three views before, and 545 ms over one after.
**It has not run on processes.** A liar can claim acks, so this only keeps out operators that are honestly slow.

## A shorter deadline

`go run ./lab/races -races 350`, the worst attack, one seed, with `lanesim.Params` edited. Each cell is a deadline of 300 ms, then of 150. A bin has 50 races.

| Liars, network | Won at 2-5 ms, % | At 35-50 ms | Longest lead overturned, ms | p99 wait in the order, ms |
|---|---|---|---|---|
| `one-frankfurt/calm` | 14, 16 | 0, 0 | 2.9, 2.9 | 401, 305 |
| `one-frankfurt/starved` | 10, 2 | 0, 0 | 3.2, 2.4 | 424, 337 |
| `five-spread/calm` | 100, 100 | 88, 98 | 65, 57 | 460, 345 |
| `five-spread/starved` | 100, 100 | 88, 86 | 65, 57 | 495, 380 |

It saves about 100 ms, and tilt moves both ways. The default stays: that does not show tilt to be no worse, loss and far victims were not played, and no attack aims at a deadline shorter than `hold`. Those are the next things to try.

## Which wait it is

In most blocks that stop under planted cycles, the walk is at a cycle that awaits a report, and not at a unit that is not ready. Under five liars' pump that was 139 of 154. So most of the wait is `hold`.
Three changes of the rule were played as above, on calm networks. Each cell is the worst attack of one liar, then of five.

| Rule | p99 wait in the order, ms | Longest lead overturned, ms |
|---|---|---|
| Today's | 401; 460 | 2.9; 65 |
| Await only reports that could undo an edge | 367; 460 | 3.1; 65 |
| Weigh before waiting | 399; 455 | 2.9; 65 |
| Await no report | 285; 323 | 3.3; 57 |

Only the last helps against five, and it gives up tilt. One liar won 20% of races at 2-5 ms, not 14%. Five who planted nothing won 8 to 12% of those under 2 ms, where they had won none. So the rule stays.

Five reversing liars add little wait of their own. In one checked run of `tidelab solo` with 3,000 clients, the p99 at 60,000 tx/s was about 575 ms without them and 609 with them. At 160,000 it was 731.
So their 1,065 ms at 400,000 is probably load. My one run at that rate was spoiled, with a generator 1.7 s late, and ordered 238,000.

## Not built

These are judged by argument alone.

| Option | Why not |
|---|---|
| Let bystanders pass a root that waits | The root blocks nearly all that has a later key. The rule cannot tell a bystander that passes it from a thief that passes its victim. |
| A leader that lags gives up its seat | A backlog delays its knowing too. Voters depose it once it adds about 340 ms, and to go for much less would cost a change of view at each short pause. |
| Judge proposals against what a quorum acknowledges, with a tighter limit | It should catch an honest leader that stays 200 ms slow, and is worth a trial. A liar would be on time for all but f honest voters while its allies vote late, and keep its 340 ms. |

## Left open

Wishes outlive the view that they were made in. When operators differ on the successor, one view can open and a later one follow 40 ms after, and the first one's leader is then passed over as if it had failed.

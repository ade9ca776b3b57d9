# The simulator reached two bugs of the join and did not see them, and could not reach the third

Release 0.7.0 [lost calls](bug-a-join-lost-calls-with-receipts.md), [halted](bug-a-join-halted-the-network.md) and [rested its honest peers](bug-a-join-rested-its-honest-peers.md). Model testers found all three on real operators. No test of ours had.

## Why

The first guess was that no seed reached the path, which begins at 16,384 calls a second. That was wrong: every even seed already lowered that threshold to 1.

| | The loss, and the halt | The rested peers |
|---|---|---|
| Simulator | The judge looked for holes only at the end, when backfill had mended them. A hole is a loss only if all the voters but one have it, and that one fails within about a second. Faults came by the clock, and struck operators at random. One story played the crash, and demanded the join. | Its calls had at most 400 bytes. No window came near a read's 4 MiB. |
| Witness | It sends about 750 calls a second, so it never takes the path. | Nearly all its calls have under 200 bytes. |
| Market | A few traders are far below the rate too, and no fault is aimed at a checkpoint. | Only `-bulk` sends long calls. The stop also takes a long absence, and a quorum that needs the joiner. |

The witness and the market see only what clients see. A call that has lost all its copies but one looks well to them. Their rows rest on reading, and neither has changed.

## What changed

- **Rules after every step** (`lab/sim/keeping.go`). They go by the commits and offers on the wire, and by what the archive holds. The judge works out a checkpoint's window from the calls' expiries.
- **A scale for each seed** (`stretch.go`), with calls of up to 65,536 bytes.
- **Aimed crashes** (`aim.go`), at two steps of a checkpoint and seven of a join. Then f operators die or lose their disks: the one that knows most, or others, so that the quorum needs it.

`Draw` is as it was, and `Stretch` adds to it with dice of its own. So the tests that name seeds play the same runs, under the new rules too.

## With each fix taken out

Seeds ran from 1, on 6c0ab210 with one fix taken out. All those named here pass with it.

| Taken out | First seed to fail | Failed | With `--plain` | Rule |
|---|---|---|---|---|
| Ordering and archiving what was committed, before a jump | 1 | 9 of 60 | 3 of 60 | An operator keeps what it has committed |
| Offering only a whole window, and the limits on waiting for one | 42 | 2 of 60 | 2 of 60, a little earlier | An operator offers only what it can serve |
| Judging an answer by its positions | 12 | 3 of 300 | Cannot be reached | Receipts resume; every operator comes back |

So the rules alone find the first two. They fail at the hole or the false offer, before any harm. The third shows as the harm itself.

## What failed

- **Calls of 4,096 bytes with thresholds divided by 64** found the third bug in none of 109 seeds. A certificate and a proof do not shrink, and take most of the 1 KiB under which an answer was a scrap. Longer calls, a divisor of 32, longer absences and losses that spare the joiner came in together, and found it.
- **Cues of a join seldom came** in storms of 5 to 16 s: 25 in 240 seeds. Storms with aims now last at least 12 s, and half begin with a long absence. That gave 68 in 109.
- **Debts of an operator** blamed newcomers for the disks of those who had left. They belong to a disk.
- **A limit of 5 s on a halt in the storm** was stricter than promise 4, which allows 10 s after an outage. The judge already timed that for listed calls. The new rule allows 11 s, and covers halts in which nothing is admitted.

## What the seeds found on main

There were 6,981 fresh seeds, on six commits as main moved. The aim was 10,000. Only the last row has all the fixes named here.

| First seed | Seeds | Kind | Failed |
|---|---|---|---|
| 1000000 | 1,000 | | 2 |
| 2000000 | 610 | | 2 |
| 3000000 | 1,200 | `--seams` | 1 |
| 4000000 | 600 | `small-constants` | 0 |
| 5000000 | 1,247 | | 1 |
| 6000000 | 2,324 | On e70d645e | 0 |

- **1000043** jumped over a block that it had committed. Its 2 s for proofs had run out while all its peers were down. [That limit is gone](a-vote-is-a-promise-to-keep.md).
- **5000110** did so [after a rewind](bug-a-joiners-rewind-found-no-segments.md). That is fixed.
- **1000187, 2000204 and 2000368** had a probe refused as `busy`, within 2 s of a stall's end. All had calls of 65,536 bytes, which weigh as much as a crowd's. Admission holds its budget down for up to 2.5 s after the doors reopen, by design. So runs with such calls now get the 3 s that a surge gets. No other run's limit changed.
- **3000535** resumed receipts after 5.4 s, against the simulator's 5 s. With one of five dead, a needed operator joined and then crossed two seams. It is open, in `TestReceiptsResumeInTimeThoughTheQuorumNeedsSeveralJoiners`.

The new tests take about 35 s of the package's 1,070 s of processor time.

The judge does not check the digests with which an operator vouches for a peer's copy, nor that it keeps a block's reports.

## Thresholds that hide code

| Thresholds | Under test by |
|---|---|
| The rate from which to join, final calls without a certificate, what is kept for slow peers, the unsynced log, lingering and held bundles, recent pages | Each seed's scale |
| A window's requests, heads in memory and early entries, scraps, small holes, one read's bytes and pieces | The same, through `Shrink` |
| 32 sizes of batches, pages, chunks, tables and files in agreement, the ledger, the pool, the replica and the store | `lab/sim/small-constants`, which changes them only for its own build. CI does not run it. |
| Agreement's limits on blocks | [Each seed's scale](seeds-that-keep-an-operator-behind.md), through `ShrinkBlocks` |
| Refusals and drops past a bound: `maxRelays`, `maxConfirmations`, `maxDoubts`, the replica's `maxAwaited`, `maxOwed`, `maxWaiting`, `maxMentions`, `entryLimits`, a lane's backlog and budget, `maxDoubtfulBytes`, and the rates of exchange | No seed. Small values break promises by design, so the judge must first learn what each may cost. |
| Agreed limits: `MaxSegmentTxs`, `maxCutSegments`, `maxNotes`, the valve's credit | No seed. A few stories flood some of them. |
| The order's sieve, rebuilds and huge pages, and `answerBytes` and `pieceEntries` in the store | No seed aims at them. |
| Direct writes, eviction, the scrub, buckets, copies of reports, and all of `internal/node` | No seed aims at them, and the simulator leaves most out. |

`small-constants` draws no surges. With four relays a pass, it cannot carry one.

A second model read the change that gives runs with the longest calls 3 s to be admitted again. It touches only those new runs, and 3 s is what the promises allow.

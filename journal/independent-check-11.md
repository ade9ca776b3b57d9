# The eleventh independent check

A model that wrote none of the code read the changes outside storage from e555d1c to 1e9854d, and ran real processes under faults. The machine was shared, and often very busy.

**No run lost or moved a receipt, or gave a wrong answer.** Two runs missed promise 4's bound of 5 s, as told below.

## What it found

| What happens | State |
|---|---|
| A flood of fresh keys tried chains until one won its lot, and then had 957 of 1,000 bundles admitted at a chance of 3%. Shown in the door's test rig only. | [Reduced](lots-for-chains.md). With its tries counted it still gets 8 times its share, or 16 if it spaces its expiries. |
| The lab's checker still excused entries whose digits were at their limit. Those are just the ones that [stages](settled-time.md#after-a-long-stall) give, so no run had checked them. | Fixed, with a test. A split of 24 s then passed. |
| A liar's false names made an honest holder seem 881 ms away, not 60. One liar of five delayed no segment by it. Shown in a unit test only. | Fixed in 5c13c32, and not tried again. |

## The changes

| Change | How it was judged | Verdict |
|---|---|---|
| Signatures in AVX2, and a comb that has since gone | 271,232 lanes with limbs at their bounds, against big numbers. 318,630 signatures in 3,750 batches, 27,000 of them bad and most with torsion, against the library's check of one. | No difference |
| Bundles' trees side by side | Read | Sound |
| Stages, narrower searches and listed blockers | 8,000 new worlds that mix stages, drops and restores, against the reference, half of them with the lists. 150 crowded worlds with and without the short cuts, 125 with the valve open. | No difference |
| A block goes ahead of the leader's sync | Read. It has no signature, and names only synced segments of the leader's lane. A voter admits one block at a height. | Sound |
| A page waits for no second sync | Read. It waits for the operator's own commit, which follows its bodies in the log, and it passes no earlier work. | Sound |
| Fetching in bulk, and logging ahead | Read. A bundle has no body until its signatures pass, and only whole runs are logged ahead. A restart relists only what the own lane had. | Sound |
| Versions of links, draining, and passing over successors that are behind | Read | Sound |

## Changed tests

| Test | Verdict |
|---|---|
| Two fixtures in `lab/check/bundles_test.go` | As strict. Each keeps its case by leaving the predecessor pending, and the checker excuses less. |
| The long stall | Stricter: it runs the ledger, for five lengths. |
| The heap's room; triage; greetings; a door that comes back | As strict, or stricter |
| `TestLateFramesAreNotWantedOnceForEveryLane` | Stricter: each run is asked for once. |
| `TestASpentPassLeavesAloneWhatTheFindStageHas` | As strict |
| `TestField06NothingGrowsInALongRun` | Same limits. It now runs alone, since runs' numbers belong to the process, and only tests put several networks in one. |
| `TestTrapOneRefusalDoesNotLeaveAChainToBeFetchedForEver` | It had lost its flood, and has it back. It now covers only a chain with a usual rate. |
| `TestChainsOfFreshKeysGainNothing` | **Weaker:** at a chance of 20% it allows 26%, where it allowed 20.3% on one connection. A long chain may gain several times its share. |
| The tests of pacing and of cuts | Gone with what they tested. A resent chain now draws a new lot, which one of them forbade. |

## The runs

| Runs | Faults | Result |
|---|---|---|
| Five with the [ninth check's](independent-check-9.md) Streams, followers and order books, on five operators | Kills, pauses and cuts of operators and doors, and of all at once; old and empty disks; overloads; a new key; a liar | All held |
| Four with the outside checker, on five or nine operators, two of them without IFMA | Hunted leaders, twins, splits, damaged disks and storms of restarts | All held |
| A fifth, with nine operators on six cores, at a load average of 100 to 186 | Most of those, and slow uplinks | Safe, but receipts took up to 5.3 s, and it lagged before its first fault. With the same seed and first fault on cores of its own, they took 0.3 s. |
| The lab with its audit, at 6,000 a second | A split of 24 s | Held |
| The same at 80,000 | Hung doors, beside a liar that withholds and forges | Held |
| The same | A hung door, a pause, and two power cuts of all | Safe, but 301 positions took about 5.1 s from the restart. The lab allows 5 s, and the manual 10. e555d1c passed it once. In four alternating pairs with one power cut, a start took 0.8 to 1.8 s, against 1.0 to 1.4 s. |
| A build with the race detector | Pauses, cuts, an overload and an empty disk | No race. It was too slow to become ready again, so its record was not judged. The plain build held with the same seed. |
| 150 new seeds of the simulator | | All passed |

## In doubt

- An operator that is behind logs refused frames at up to 4 KiB for each unit that the network lists. A client can so make its log, and its next replay, many times longer. This was only argued.
- One node that says busy puts off a light client's search for a late receipt from 1 s to 2 s.
- In one of those four pairs, the new code carried a quarter to a half of a step to 80,000 a second for 6 s. The load average was 86, and it did not repeat.
- The TypeScript and Python clients, and the release's tools, were neither read nor run.

## Again, on the final code

Another model read the nine commits that nobody had reviewed, and ran 0ca06da with the fix below. **No run lost or moved a receipt, or gave a wrong answer.**

The fix closes the case that [the tenth check](independent-check-10.md) left open, in which only reports were pruned and 5c5849b fetched them again.
A start now drops the floor's height if a bundle in the log has the block just below it. Without that, its test forgets 105 of 215 blocks. That case was not run with real processes.

| Commit | Verdict |
|---|---|
| 1f1321f | Sound. Dropping the floor's height only keeps more: reports whose files are gone are still forgotten, and the index has a floor of its own. After a crash in mid-deletion, a node with no index may call a pruned hole `not_held` until it next prunes. That was only argued. |
| 370e5cd, e627bfc | Sound. Each turns unreadable history into a hole to be fetched. |
| 01caa88 | Sound. The backfill and the window each still verify the proof and the certificate. |
| 19bdceb, 5387210 | Sound. Runs' numbers are never reused, and no memo outlives what it stands for. |
| 232e305 | No check is weaker. The search skips only keys that the old one rejected. The checker's tests pass with the race detector. |
| eeb8413, 7b0e0f1 | Sound. A coarser leaf is still a lower bound, and finds are checked exactly. The worlds above match the reference again. |

| Runs | Faults | Result |
|---|---|---|
| Two with Streams, format 1, followers and order books: 242,000 positions | Kills, pauses, cuts, a split, a restart of all, old and empty disks, and an overload | Held |
| The outside checker, on five and on nine operators: 152,000 positions | Most of those, with hunted leaders and twins | All 15 checks held. The longest wait was 1.8 s. |
| Retention and a bucket: 229,000 positions | Five rounds of kills, while the bucket was slow, changed or cut its answers, or listed nothing | The whole history then passed the audit, without transactions' signatures. |
| Pruning, a refill by 5c5849b, and an upgrade with the bucket away | | Nothing was pruned until the bucket was back, and all 145,100 positions passed the same audit. |

Each ran once, at a few thousand a second or less outside the overload. Only the twins lied.
As in the runs above, a few dozen calls of forwarded Streams were refused unsent, as `busy`, between faults.

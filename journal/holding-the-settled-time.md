# Holding the settled time

> **Partly replaced** by [Takers after a stall](takers-after-a-stall.md). That replaces the two trials and "What is left".

## The problem

A model reviewer and model testers showed two ways to beat a cancel despite a venue's delay.

- **[Twins](settled-time.md#twins).** A taker's delay runs from its block's watermark, which a leader can keep 400 ms behind. So it picks a taker whose delay is already over. On real processes that beat 396 of 401 cancels.
- **[More than f laggards](what-a-cut-owes.md).** The leader can then hide a lane, or the cancel has too few reports for a key. The settled time passes it either way.

## The rule

Edition 7 changes only the settled time. A lower one is still true, so no reader, vector or contract changes.

1. The **cleared time** stays under the (f+1)-th backed stamp of everything pending, and not only under its key.
2. Each segment marks the watermark of the last final block that its author had executed.
3. The settled time passes no watermark until n-f lanes have marked it, at frontiers up to the cleared time.

Suppose that 2f+1 honest operators list a cancel before a taker is final. At least f+1 of them are among the n-f whose marks release the taker. Each listed the cancel before its mark, so the cancel has f+1 stamps under the cleared time, and is out. This needs no close clocks, and no delay at all.

A laggard marks a block only once it has read that block's segments. If it is equally late for all lanes, it then acknowledges the hidden ones too, so the cut owes them.

| Other option | Why not (argued, and not built) |
|---|---|
| Voters check the leader's clock | Another timer. It refuses honest blocks in an overload, and the liar keeps its tolerance. |
| Marks that give heights, as the reviewer proposed | The ledger would need a table of past blocks' times. It saves one tick. |
| Marks from f+1 lanes | Enough against twins if clocks are close, but not beside laggards. |
| Count a tip only as far as it has heard | The marks already say so. |
| Mark a block on committing it | It saves a round, but a mark of a block that then loses could not be taken back. |

## Traps

- A frontier can trail the clock: behind a slow door, in a full segment, or in a relisted chain. So the writer keeps a mark back until a frontier reaches the time at which it was made.
- A lane outlasts its seat's holder. The ledger therefore caps each mark at what could be true, or one lie would last for good.
- The rollup closed its blocks by the settled time. It needs only the watermark, and now uses that.

## What is left

**The hold ends 9 s behind the watermark.** An entry's digits cannot say that the settled time trails by 10 s. The reviewer's design left the rest of such a block to later ones. That deadlocks: the marks that would free the time are stamped after the entries that wait for it. So after a longer stall, the oldest takers are released as in edition 6. One liar cannot stall for that long. `TestNoTakerIsReleasedBeforeACancelThatCameBeforeItWasFinal` shows it at 15 s.

No rule cures that for every stall while entries keep their form and meaning. A taker's time is at most 10 s after its arrival, since the settled time cannot pass it before it is out. A cancel's entry gives a settled time at most 10 s before its own arrival. So a cancel that comes 20 s and the delay after a taker always finds it released. What is left to try is a new form of entry, or entries dated before their arrival. Either touches every reader.

**More than f laggards still let a leader hide a lane,** for as long as they have not heard it. Such a lane looks like a dead one that only liars acknowledge. If they miss just those lanes and refuse a cancel too, it depends on their relays, which were in time in the simulator. Nothing is promised then, since at most 2f honest operators had it.

## Cost

Receipts do not wait. Takers wait for one more agreement. `go test ./lab/sim -run StudyOfTakers -study -v` gives the median from sending to release, among 21 operators on the world map, with a delay of 200 ms.

| | Edition 6 | Edition 7 |
|---|---|---|
| All up | 560 ms | 940 ms |
| Five dead | 675 ms | 1,212 ms |

The reviewer had guessed 150 to 250 ms. A venue can win back most of its 200 ms, which the guarantee no longer needs. With f dead and one more joining, takers wait for the join.

The search for the cleared time took 0.1% of the ordering stage in `BenchmarkCrowd/bundles`.

## Tests

The reference order and the ledger's model state the rule. The simulator's judge checks the guarantee in every run whose reports it can read whole. Without the rule, 7 of 12 seeds failed it. `hidden_test.go` has a leader that stalls and the laggards, and `lab/races` has twins under both editions.

One run of `workloads/delay.json` on 21 real processes, at 800 tx/s on a busy machine, passed. Twins took the lower position 16 times, and beat no cancel.

## A trial of a hold with no end

The trial let the digits' last value mean "no news of the settled time", and dropped the 9 s. Stages still ran by the order's own time, so nothing waited and nothing deadlocked. The test at 15 s then passed. It was not kept:

- Edition 6 uses all 10,000 values, and that one after every long stall. An entry does not name its edition. So a new reader replayed such history with a lower time than its certificates had given, and `TestAnEntryAfterALongStallClaimsNoMoreThanWasSettled` failed in all five cases.
- A released reader would still release the taker, and a new one would not. Two copies of one venue would then differ for good, in silence.

The second point holds for any cure that changes how readers decide. A cure that leaves readers alone must keep each entry's time within 10 s of the settled time. So it must hold the cancel's entry back, which does not help once that is out, or date it before its arrival. Venues judge expiries by that date, and it would fall below an earlier certificate's time.

## A trial of readers that ignore forced times

A forced settled time trails its entry or result by at least 9 s. So `Entry.Settled` and `Result.Settled` gave zero for all such. The test at 15 s passed.

But a true time trails as far after any long stall. In the trial a block certified a taker's release, the network stalled for 14 s, and another call was ordered. By the certificate, a live reader releases the taker before that call. A reader that replays the entries ignores the same time, and releases it after. So two copies of one new program differ, under both editions and with no liar. That is worse than the bug.

So a cure needs a new form of entry that released readers refuse, and that ends their support.

# Takers after a stall

This replaces "What is left" and the two trials in [holding the settled time](holding-the-settled-time.md), and that row of [the limits without a cure](limits-without-a-cure.md).

## The problem

No stall, however long, should release a taker before a cancel that its maker kept sending. There were two holes.

1. Doors refuse everything once the feed trails by 2.5 s. Lanes then marked the first block after the stall at once, before a refused cancel came again. A model reviewer saw a taker win in 2 of 8 seeds, at a stall of 4 s.
2. An entry can say only that the settled time trails by 10 s, so the hold ended at 9 s. A lying leader could then pick its taker, and any cure for the first hole ended there too.

## Marks wait for the makers

A mark now means: "this block is final, and I have taken cancels for long enough that a maker who kept sending is through" (abe77c1b). It needs no edition, since a later mark is always true.

The desk knows how long it has been ready, with no door lost, no lease lapsed and no gap in its own ticks. The replica adds the passes in which its lane could list nothing. Restarts, splits, pauses and lag are thus one case. **Any later admission that refuses every cancel must make the node unready.**

| Option | Verdict |
|---|---|
| Infer refusals from a block's lag, and wait 2 s (the reviewer's patch) | It misses operators that refuse while blocks go on, and lost doors. The clients' longest pause between copies is 3 s. |
| Wait a fixed time after the doors open | A cancel lives 2 s, and its maker places another only on a proof of never. A liar and a dead lane can hold that proof for 2 minutes. |
| Restart the wait at each refused urgent bundle | Anybody could hold all takers, by passing its own rate limit. |
| Wait until the horizon is 3 s past the opening, and then 2 s | Chosen. Within 3 s a cancel has come again or expired. At that horizon its proof exists, and clients ask for one each second. |

Only the last was run. An operator does not wait while the feed is empty, or each new network would hold its first takers for 5 s.

## An entry that holds takers

A reader must tell a held entry from old history, in which every value of the digits occurs. It must also learn from entries all that an idle certificate told a live reader. I first thought that a "no news" digit needed only the edition. It does not: a certificate releases a taker, the network stalls, and the next entry says nothing, so a replay releases that taker later.

| Option | Verdict |
|---|---|
| Put the rest of the lag in the batch field (5a497bd4, removed by 4c6bc421) | Exact for 49 days, with no edition and no cost to takers. It won all 52 races. But programs that compare batches, as promise 3 invites, would get wrong answers after every outage. |
| Let entries' times catch up by 10 s in each round of marks (argued) | No reader changes. But entries are dated before their arrival, for hours after a day's outage. Searches by time and the rollup's blocks rely on that never happening. |
| Coarser digits for long lags, with the time rounded to fit (argued) | It dates entries 47 s ahead after an hour's stall. |
| The venue names the position from which the digit counts (argued) | A venue that forgets is unsafe, and copies that name different ones disagree. |
| The longest lag holds takers, and results show their edition (bd3c7fd9) | Chosen. |

**Live and replay.** A certificate gives no more than the last entry did, until the settled time is 200 ms past that entry. So after a stall either nothing was told beyond the entries, and "held" is exact, or every taker has served 200 ms, and an ordinary time releases them all. The checkpoint gains the last output's time.

**The edition.** Neither a genesis nor a handover names one, and a result has no free field. But a settled time has four unused digits, and a checkpoint's hash can spare six bytes. That leaves 208 bits, and an old hash ends so once in 2^48. An entry's edition is that of its term's seam, or of its page's certificate, so a reader fetches nothing more.

**Released readers** verify everything as before. They read a held entry as a lag of 9,999 ms, and stages keep that true of all that was received. So they agree with each other, and release about where edition 7 did. They disagree with upgraded readers after a long stall, so a venue must upgrade all its copies before edition 8. Nothing that they verify could stop them without also failing traders' receipts.

**Go's entries** are compared with `==`, and `Settled` is documented never to fall. So a held entry gives its digits' time plus 100 ns, which `Delay` passes over. `Follow` flags the *old* entries that have the longest lag. Only those differ from their receipts under `==`, and an entry from any other source errs towards holding.

The contract and the rollup read no settled time, and the witness only whether there is one. The audit runs the ledger. None changed.

## Results

`TestNoStallReleasesATakerBeforeACancelThatItsMakerKeptSending` uses the Go client's own sender, with the default life, and places a failed cancel again. It has seven causes of stall.

| | Takers that won |
|---|---|
| Only the marks wait | None up to 4 s, and some at 15 s and at 2 minutes |
| Only the entries hold | 18 of 52 |
| Both, with `-study`: 1 s to 5 minutes, six seeds | 0 of 760 |

Five real operators were killed for 2 s and for 15 s, just after a taker's receipt. The cancel went first both times, though it was sent 2 s after they were ready. The taker followed at 5.5 and 5.6 s, and a replay of the book agreed with the live copy.

[Fairness](../docs/fairness.md#delaying-takers) has today's waits. Edition 7 took 940 ms with all up and 1,230 ms with five dead, at any traffic. So a busy feed costs one tick more, an idle one nothing, and a thin one up to 400 ms.

## What is left

- A delay of over 200 ms was cut short on an idle feed. I thought that more codes would not help, but [they do](delays-of-any-length.md).
- **Takers can wait without limit,** while more than f operators are not ready or have no door, or keep lapsing within 5 s. Before, they went after 9 s.
- A ready operator may still refuse a cancel that is past its connection's share, and no taker waits for that.
- A maker that is not connected 5 s after the doors open is not waited for. A dial that hangs takes that long to fail.

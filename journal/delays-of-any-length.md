# Delays of any length

This replaces "Live and replay" in [takers after a stall](takers-after-a-stall.md), and settles the second part of [the limits, checked again](limits-checked-again.md).

## The problem

A certificate gave the settled time once the last entry had served 200 ms. After a gap of 10 s, the next entry then had to give an ordinary time, which ended every delay. In the simulator a taker with a delay of 3 s beat its maker's cancel in four of seven kinds of stall.

Reading the code showed a second fault, at any delay. The ledger spent that ordinary time on the next *output*. A forged transaction is output too, and takes no position. So the next entry held takers that a certificate had released, and a replay disagreed with a live reader.

`TestALongStallEndsOnlyTheDelaysThatWereServed` shows both on the old code.

## One rule

A settled time may be **limited**: it counts only for delays that every earlier entry has served in full. Such a time releases all of a venue's takers or none. So it does not matter which time goes with the limit, and any later entry can repeat it. "Held" is the limit that allows no delay. The ledger no longer raises the settled time past its marks.

`settle.Teller` writes it, in the sealer, which knows what takes a position. `protocol.Releases` reads it. A `Delay` keeps no more state. 1bcbfd9e changed edition 8's entries, results and checkpoint to this.

| Option | Verdict |
|---|---|
| Learn it from the page's certificate (argued) | A replay's certificate is of a later block, and says nothing of the gap. |
| Count from the entry before the gap (argued) | It is exact. But a reader that resumes lacks that entry, and after a long outage it may be pruned. |
| Coarse digits for long lags (argued) | The error grows with the stall, and a delay does not. |
| Limit a delay to 200 ms (argued) | It is a weaker promise. |
| Limits, with each time as late as its code allows (run) | An entry of edition 6 that did not come from `Follow` claimed 63 ms too much. The test of claims after a stall caught it. |
| Limits, with each time early by its code | Chosen. The digits mean what they did, and 0.6.0's readers still agree with each other. |

**The ladder** has 63 codes, four to each doubling, from 200 ms to 8,192 s. A longer delay is safe too, and ends at the next ordinary entry, so `Delay` needs no maximum. More codes would shorten waits on a quiet feed. But each also marks more of Go's entries from before edition 6, whose digits are arbitrary: 0.6% now differ from their receipts under `==`.

**TypeScript and Python** pass the settled time as a plain number, so the code is its fraction, in 64ths. A double holds that exactly, and so does JSON. A subclass of `int` would lose it in any queue.

## Results

`TestLiveReadersAndReplaysReleaseAlikeAndNeverEarly` plays 40 feeds with random traffic, forgeries, restores and stalls, and 64 delays on each. Live readers and replays agree, today's and 0.6.0's, and none of today's is early. The taker of 3 s now loses in all seven stalls. A delay of 200 ms ends at the same settled time as before.

## What is left

- A longer delay waits more on a quiet feed: for the next entry, or until the last has served up to a quarter more than the delay.
- A venue that rounds the settled time, or compares it itself, reads it as 0.6.0 does. Its copies must all do the same.
- Until edition 8 has its first entry, times have no limit, since edition 7 may have told them. So a stall across that change can end a delay early, as in edition 7.

# A frame that straddled the floor forked the order

A model tester found this in [the flat order](a-flat-order.md), before any release had it.

**The bug.** With the valve open, an entry's first search noted that its blockers cleared the floor, and later questions trusted that. But a blocker may be a frame, and each member leads by a tick less than the last.
So the rest of a frame was still taken first after its lead had fallen under the floor. That happened only if the frame was stored as one entry and the target had a shortlist, and both differ between operators.
Two honest operators could thus compute different orders, and blocks of earlier editions could replay differently. It needs a lead within a frame's length of the floor, which a liar can arrange.

**The fix** (db567dc0) asks again once a blocker's head has changed.

**Why the tests missed it.** The reference is slow, so its worlds are small, and a lead seldom fell within a few ticks of the floor. Worlds of thousands of transactions showed it when the order was compared with itself and with 799a5473.
`TestFramesThatStraddleTheFloorMatchTheReference` now plays small worlds that aim there.

## What was compared

| Comparison | Before the fix | After |
|---|---|---|
| The order against 799a5473, with the fixed budget | 4 of 1,500 worlds differed | 0 of 2,950 |
| Against itself, on three kernels, with restores, broken runs, chains and the sieve | 3 of 1,000 | 0 of 800, and those three |
| The ledger against 799a5473, in edition 7 | | 0 of 60 crowds |
| The ledger against itself without notes, and with rewinds and run numbers that clash in the ring | | 0 of 80 |

Two thirds of those worlds had halts of up to an hour, and stamps on both sides of the 53 s that a tile holds. The crowds had liars, loss and blocks of 30 ticks, and about half of the last 80 began in edition 7, with a change to 8.

## Other runs

- **Liars on real processes,** with the checker and the audit, before the fix: `liars` in both formats, `bundle-liars`, `cartel` among 9, and `full-cartel` among 5 and 21 all passed, at 2,000 to 32,000 calls a second.
- **A halt of 60 s,** with a liar and then four restarts at once, is not settled. Three runs broke only promise 4, and one run of 799a5473 passed. The machine was starved, with the generator 1 to 5 s late. With it 22 ms late, 7e03b549 and 799a5473 each passed one run. The slowest receipts then took 50 s from their block, against 0.5 s, which is no delay. In both records every call that waited through the halt had its receipt within 2 s of its end, nearly all within 1 s. A block's time is its watermark, and the first blocks after a halt have watermarks from inside it. They had 1,409 calls against 888, and the p99 is about the 1,200th.
- **The race detector** reported nothing in two runs under liars, but those were too starved to order much.
- **Seed 772001458** with `--seams` [recovers late](bug-six-seeds-recover-late.md).
- **Seed 772001819** with `--seams`, at db567dc0, fails "what an operator admits is listed by its expiry". A door took 0.76 s over a call, which the ledger had by then given up, so the operator rightly did not list it. A later frame repeated it, and was listed whole. The judge excuses such a repeat only if the call was ordered, so this looks like its fault. It is unchanged.

**Only read, with nothing found:** the pool's table and laps, seats and rentals, the gate's tables, and the wider cut at the seam. No full cut was played across that seam, and no pool ran for hours.

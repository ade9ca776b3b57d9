# Liars who reverse or scatter bundles

## The problem

A liar who moves whole bundles breaks no frame, so [nothing charged it](charging-for-entries.md). With one of five reversing, `collapse-liars.json` took an operator from 13.3 to 20.4 µs a transaction, and p50 from 421 to 621 ms.

## Where that went

That compared the file's warm-up with its next phase. These are its first 14 s at 40,000 tx/s, with `tidelab run --cores 1 --leader 0`, once each on a busy machine. The fault begins at 4 s.

| One operator is | µs a transaction, 2 to 4 s | 8 to 14 s | p50 and p99 then, ms |
|---|---|---|---|
| honest | 13.8 | 22.0 | 474, 561 |
| dead | 13.4 | 16.6 | 514, 688 |
| reversing, and put out | 13.2 | 18.2 | 505, 682 |

The run with a death did not pass, since its operator was not ready again within the drain of 1 s.

**The time is not the liar's.** It rises as much with no fault. In those seconds an operator [takes its heap's room](the-burst.md), 3.6 GB, which is the likely cause.
**The wait is that of a dead operator.** With f lanes of no use, the watermark is the slowest honest lane's. To put the liar out does not shorten it.

In `tidelab solo` at 150,000 tx/s with five of 21 reversing, an operator took 14.8 µs against 15.2 when healthy. p99 went from 598 ms to 690, and was 762 once they were out. The run passed the checker.

## Options

| What to charge | Verdict |
|---|---|
| **Reports that are out of turn** | The ledger counts them exactly, and no client or load makes an honest lane sign one. Each is 64 breaks in the account that exists, so about 160 a second are allowed. The five went out after about 3.5 s. |
| Stamps that stray from the other lanes', as the index's doubt measures them | Not built. A client chooses when each operator gets a bundle, and a surge makes one desk queue them for up to 2 s. Such an operator really does scatter, and refusing clients would not end it. |

So **a liar who scatters but keeps each chain in turn stays in.** Five add [about 30%](ledger-speed.md) to the order's time. A lane that is out shows no more reports, so it returns after its term, and the next is a minute.

## The trap

An honest lane could stay out of turn for ever. If one report of a busy chain is skipped, as around a join, the operator lists the next bundle before it hears of that, and so on.
It forgot only the reports that the ledger had named. That silenced the lane on that chain, and would now have put it out.
At the first such skip it therefore forgets every successor in its open segments, once for all that are on their way.

# Who pays for a transaction, a checkpoint and a peer's message

Three faults had one cause: work was done or charged before anyone knew whose it was.

## An account pays only for what it signed, and once

The door checked a thinning sample of each connection's signatures, and metered the account that each transaction named. Copies of one good
transaction thinned the sample, and 100,000 forgeries then got 22 to 46% of a rival's transactions refused.

| Option | Verdict |
|---|---|
| Keep repeats from thinning the sample | Not built. Fresh keys are free, so it only raises the price. |
| Charge sampled transactions, weighted by the gap | Not built. A replay among forgeries is charged for all of them. |
| Meter each account on each connection apart | Not built. It is cheap, but the limit on an account becomes one on a connection. |
| **Check every signature that is admitted** | Chosen. |

It is dear. `BenchmarkIntake`, one run each on a shared machine, in µs a transaction:

| Frame | 1 | 16 | 256 | 4,096 |
|---|---|---|---|---|
| Sampled | 1.8 | 0.84 | 0.73 | 0.89 |
| All checked | 53 | 24 | 16 | 14 |

The shared checks that follow cost 7.5 µs, and now find the verdict known. We did not measure a whole network. A full frame holds its operator's frontier
for about 60 ms while it is checked, and a repeat that is not final is checked again. Batches across connections and a memory of verdicts would mend both.

The meter counted IDs, so further signatures on one ID were free: 40,000 of 40,000 got in at one instant, against a limit of 20,000. It now counts references.

We had believed that repeats were free. But the table that knew them was direct-mapped, and among 10,000 references about 95 pairs evict each other
for ever. Replaying them 200 times got the account's next transaction refused, with no forgery at all. An exact set needs 12 million entries at 400,000 tx/s.
We took a Bloom filter of 16 MiB whose cells hold an expiry. It needs no clearing and never misses a repeat, so all its errors favour the account.

Two gaps remain, and neither charges anyone wrongly. Some millions of signed transactions with long expiries fill the filter, and shorter-lived ones then go free.
And a refused transaction that is sent again later gets in without a second charge. Fresh keys already escape the limit in the same way. The node's
own load is still counted by the old table, so that a full filter cannot hide an overload.

## A checkpoint has no agreed bound

A reference that is ordered and takes no position stays in every checkpoint until it expires. At 8.4 million the checkpoint passed the log's
256 MiB limit on a record, at every operator at once and again at each restart.

A large checkpoint is now logged in parts of 16 MiB, with a sync after each because the log's backlog has a limit too. The record that lists them comes last, so a crash leaves all or nothing.
We first gave the parts new kinds of record. A first byte within the old kind is better: an older program then refuses the log, where it would have passed over the checkpoint in silence.
A peer can fetch 32 GiB, but over 256 MiB only if f+1 offer the same, since a liar's length is not found out until all is in memory. That is tested at 256 MiB and one byte, in the log, the export
and the transfer, and not on running processes.

**No agreed rule bounds the size.** The list grows by 32 bytes for each such reference, for up to `max_expiry_ms`: 384 MB at 400,000 a second and 30 s, and 7.7 GB at 600 s. Only local limits hold the rate down,
and accounts are free. Pending references that more than f lanes list have no agreed cap either. Either of these would give a bound, from a height that the blocks name:

- Cap the entries that count from each lane in each second of its stamps. With r a second, about n × r × `max_expiry_ms` references can be unexpired. It must bar the lane, as the lonely cap does, or it breaks promise 6.
- Commit to the filtered references by a root, and fetch them as the feed's window is fetched. That bounds the record but not the memory, so it needs the first too.

## A peer pays for what no signed hash has confirmed

A supply of masks took 630 ms for 1.1 MB. A good header with other references under it put a million entries in the pool for 32 MiB.

`Decode` now refuses masks in wants and supplies, and checks the signed hash whenever a segment has no short name. That is not enough: one short name defeats the check, and
a liar can have anything asked for just by naming it. Each way still put 1,024,000 references in the pool. A flat rate low enough to matter would starve an honest peer at 400,000 tx/s.
So each peer has a credit of 262,144, refilled at 131,072 a second, and a stored segment pays back what it lists. We have not run this under an overload, where an honest peer may supply
whole frames of which it lists little. The queue of events holds 4 MiB from each link, counted as on the wire; decoded, that is several times more.

## Confirmed, and left for the rebuild

None gives a wrong answer.

| Fault | Evidence | What would mend it |
|---|---|---|
| A client that frames the same transactions differently for each operator makes every segment wait | With every body held, 8 of 8 segments waited and the bodies were asked for 8 times | Ask for references first, and then for the bodies that are lacking |
| One lagging operator and f liars shut every door, though a quorum is left | Six wishes of 0 among 21 give a level of 0, and a lag of 2 s wishes 0 | Share only the capacity that an operator in step has measured |
| The store stage's queue has no bound, and admission ignores the archive's lag | By reading | Stop ordering while the queue is full. Shutting one door does not help, since the others feed it |
| Refused frames are bounded by count and time only | The pool held 1,000 MiB of them at one instant | One budget of bytes from the socket to the shelf |

Copies of a transaction in one frame were each listed, 1,024 entries for two transactions. That is mended.

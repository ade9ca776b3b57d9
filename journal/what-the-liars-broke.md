# What the liars broke

No lie of the workload format broke a promise. Several cost far more time than they should have. The machine was shared, and the
"before" runs were the more loaded.

| Lie | What happened | Change | After |
|---|---|---|---|
| Five lanes fork | Leaders took them back every 5 s, half the voters had to fetch, and the view changed each time | A forked lane is benched for a minute unless the watermark needs it | One disturbance |
| The same, with an honest leader | Voters fetched the other branch one block a round trip: five view changes, 3.6 s of silence, 5,787 refusals | Fetch ahead as well as by tip | One view change, 0.6 s, none refused |
| The leader proposes twice | It kept its whole allowance | f+1 prepares for another block blame it at once | Deposed at a lag of 195 ms, not 650 |
| Listers withhold a body | Each cost 150 ms in turn: spread 1,229 ms at p99 | The first retry asks up to f+1 | 655 ms |
| A censor swallows forwarded frames | Found by reading: the client waited 1.5 s and never avoided it | Avoid it, and take a later receipt as a sign of a skipped one | Victims within 23 ms of others at the three large sites |
| Two of nine list 100,000 forgeries a second in all | Everyone relayed and refuted them; nearly all clients were refused, long after; promise 4 broken | Sample before relaying, charge 16 times, bound the sweep, mute | At twice that rate: p99 1.4 s, none refused |
| Two of nine list 200,000 bodiless references a second | Both reached the lonely cap, their entries were skipped, and the checker counted 114 breaches of promise 6 | Mute a lane that withholds; keep honest lanes under the cap | 932 refused. The breaches came back, and ended with [bars](lonely-cap.md) |
| Planted transactions for 90 s | Live heap rose to 575 MB, 44% of it peers' messages held by one body each | Copy bodies out | Flat, once the page cache is full |

**What failed.** Muting first began at 5,000 forgeries a second. Honest operators relayed the liars' junk and were muted in turn, four
of seven at one node. The limit is now above what relays should bring an honest lane, so a careful liar can stay under it.

**Censored accounts at a small site.** Singapore's waited 483 ms longer at p99 than their neighbours in one run. With all three of its operators censoring for 60 s,
6 of 299 victims' transactions took 1.0 to 1.1 s, against a p99 of 720 ms for others. Three were sent to everyone in the first 0.4 s, and three were forwarded.
That fits the cost of finding a censor out, which a client pays once for each nearby one and again when it stops avoiding it, 40 s later at first.
With one, or two, of the three censoring, the gap was 7 ms over 576 and 57 ms over 103. So the delay is real, and sets the p99 of a few hundred transactions.

**Not solved.**

- Liars under the limits reach the cap in the end, and each checkpoint then carries about 2.6 million references.
- Liars who give each honest operator different junk can multiply the relay allowance. No liar here does that.
- Any change of leader puts about a second of transactions over 1 s.

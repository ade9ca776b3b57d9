# The fourteenth independent check

A model that wrote none of the code or its fixes ran real operators under load, faults and lies. It recorded what clients sent and got back, and judged that against [the promises](../docs/promises.md).

**No run lost or moved a receipt, forked the feed, or gave a false outcome. The whole witness of five failed its one run:** a new disk was ready late, and format 1 calls swapped after a split. A shorter, lighter run passed.

## Method

Nine runs gave 556,000 positions. Each had four cores of a busy machine and at most about 1,000 calls a second, apart from short floods. The checkers are the project's and earlier testers', unchanged.

| Checker and seed | Commit | What it played | Result |
|---|---|---|---|
| Lab, 8201 | 32f7d4f7 | Nine operators with doors. One lied while others paused, lost disks or were cut off. | Passed |
| Ledgerbook, 8101 | 32f7d4f7 | 12 faults, with a replaced operator and a surge | One false alarm |
| Witness, 8301 | 32f7d4f7 | Its usual faults, until the 13th ended the run | **Failed** |
| Ledgerbook, 8102 | 0eefa8a7 | An upgrade from 5e0f9c8c, edition 7 and six more faults | One false alarm |
| Witness, 8302 | 434d6045 | Six splits and five other faults, at a lower rate | Passed |
| Outsider, 8401 | 434d6045 | 11 faults, with two processes on one key | Passed |
| Lab, 8202 to 8204 | 434d6045 | `liars` in format 1, `bundle-liars` and `mishaps`, with doors | Passed |

The ledgerbook caught all 27 falsehoods planted in record 8102, and the outsider all 10 of its own. The witness caught a planted loss of receipts, in a run that was cut short. A rehearsal on 519ef628 starved six networks on the four cores and missed time limits. It is not counted.

## Verdicts

| Promise | How it was judged | Verdict |
|---|---|---|
| 1: a receipt is never lost or moved | Every receipt against the final feed | Held |
| 2 and 5: one sequence, with or without a quorum | The nodes' feeds and certificates, through splits and blackouts | Held |
| 3, 6 and 7: fair order | Signed lanes, arrival times and audits | Held, also with a liar |
| 4: ordered within 5 s | Waits with at most f faulty, and after outages | Held |
| 8: liars' gain is bounded | 938 races whose victim led at every honest operator | One liar won none |
| Delayed takers | 1,019 races with a liar, and where each reader released takers | Held. The liar beat 70 cancels without the delay, and none with it. |
| A Stream keeps its order, and a bundle is whole | Over 97,000 calls against the feed | Held |
| A call ends once, and "not sent" and "never" are true | Every outcome against the feed | Held |
| A proof of never within 3 s | Over 290 proofs on healthy networks | Held |
| One position for an ID; final refusals; a later send comes after a receipt | Resends, bad signatures and the records' times | Held |
| One connection's format 1 order | 6,555 pairs that all but f operators admitted | Held |
| The Go client's format 1 order | Each receipt against earlier calls | **Nine swaps after one split** |
| The settled time, and closed periods of expiry | Each answer against later positions | Held |
| A node that is behind does not answer as current | Lookups and readiness at operators, doors and followers | Held |
| Heartbeats and advice | The witness | Held |
| Recovery needs no help, and takes under 30 s | Readiness and a light load after each fault | **Late once** |
| An upgrade moves no receipt | Run 8102 | Held |

## What it found

| What happened | Cause | Whose |
|---|---|---|
| After a split, nine format 1 calls passed an earlier one of their Go client. The five that the witness printed were marked `OutOfOrder`. | Two operators listed the call at once. The other three were shedding load, and listed it up to 0.3 s after its successors. [The cause](bug-swapped-after-a-split.md) was found and fixed later. Six more splits did not repeat it. | The product. It is like the known issue of slow relays and overloads, which names no split. The witness allows no such swap. |
| A new disk fetched old reports until 33 s after its start. | It was in step after 3 s, and had every position after 11 s. Fifteen nodes and the witness shared the four cores. | It fits the known issue of saturated processors. It was not tried on idle cores or on 5e0f9c8c, so a slower refill is not ruled out. |
| In run 8101, a reader of one account ended with `pruned`. Planting in that record then stopped at the same rule. | The run had emptied its only follower, and restarted it with `--from`. The answer was true. | The checker |
| In run 8102, a format 1 receipt was marked `OutOfOrder`. | The call passed another account's calls that had expired as they were sent. The wire format [then](no-order-in-nodes.md) allowed that. | The checker |

`mishaps` also missed its target for speed, with a p99 of 1,167 ms against 1,000.

## Not checked

- 21 operators, the full load, a long overload, and more than one liar. So the published tilt was not judged.
- That liars never get an honest lane barred, beyond the lies played.
- The last release's commands and followers against upgraded operators, beyond a few seconds.
- The TypeScript and Python clients, the rollup and the order book.
- TLS, retention, buckets and full disks.
- Any commit after 434d6045.

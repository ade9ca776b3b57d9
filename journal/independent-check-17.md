# The seventeenth independent check

A model that wrote none of 0.7.0 ran real processes under load and faults, after the last fixes. It recorded what clients sent and got back, and judged that against [the promises](../docs/promises.md). It used d5f96850, 581fbe6d and 277ae0cc, whose nodes and clients have the same code.

**No run lost or moved a receipt, forked the feed, or gave a false outcome or settled time.** It found no fault in the product. It did [restore five tests and judges](changed-tests-12.md#the-tests-that-the-later-fixes-changed).

## Runs

Each network had four cores of a busy machine. Each seed was played once. "With stamps" is the ledgerbook with added rules that read the operators' signed reports.

| Checker and seed | What it played | Positions | Result |
|---|---|---|---|
| Ledgerbook, 1701 and 1705 | Eleven faults each, five operators | 45,396 and 42,949 | Passed, and caught 27 planted falsehoods in each |
| With stamps, 1703 | Eleven faults | 53,059 | Passed |
| With stamps, 1706 | Eleven faults, on links of up to 150 ms | 54,032 | Passed |
| With stamps, 1704 and 1708 | Eleven faults each, nine operators, the second at a tick of 1 s | 26,074 and 24,280 | Passed |
| Ledgerbook from 0.6.0, 1702 and 1707 | An upgrade of one node at a time, then a join or a restart of all at the seam to edition 8 | 9,447 and 12,720 | Passed, and every node's audit was complete |
| Outsider, 1709 | Eleven faults, with damaged disks and two processes on one key | 191,516 | Passed, and caught 10 planted falsehoods |
| Control with stamps, 1703 | No fault | 19,513 | Passed |
| Control with stamps, 1703 | 0.6.0 and its client, eleven faults | 69,910 | Passed, with no late rule broken |

"Passed" excuses the ledgerbook's late rules, as it always has. They broke in every run of 0.7.0, and are sorted below.

## Verdicts

| Promise | How it was judged | Verdict |
|---|---|---|
| A receipt is never lost or moved; one sequence; no inconsistency without a quorum | Every receipt against the final feed, and every node's feed | Held |
| Fair order | The outsider's 210,045 pairs, and each position against what all lanes had listed before it | Held |
| What f+1 received is ordered within 5 s | 64,893 units by their stamps, and the outsider's 177,877 waits, of at most 0.76 s | Held |
| A Stream keeps its order, and a bundle is whole | Every call against the feed | Held |
| A call ends once; "not sent", "never" and final refusals are true | Every outcome against the feed | Held |
| A proof of never comes within 3 s | Bundles, and format 1 that was never sent | Held |
| Swapped format 1 receipts are marked | Each receipt against earlier calls | Held |
| The settled time covers what all had received, and readers release alike | 38,779 readings of certificates, and every entry, against the stamps | Held |
| A node that is behind says no `not_found` | Lookups at operators, doors and followers | Held |
| Nodes recover unaided, and an upgrade moves no receipt | Readiness after each fault, and the two upgrades | Held |

## Why the late rules break

Those rules assume that a call reaches every operator within 400 ms of `Send`, plus the longest link. A format 1 call now waits in the client for its account's last outcome, and the ledgerbook's traders send faster than that allows.
The five runs of 0.7.0 with stamps had 38,218 breaches:

| Breaches | Cause |
|---|---|
| 33,931 | A format 1 call that was sent behind an open one of its account. No lane had listed it in the time assumed. These include all 7,269 of "the settled time covers what all had received". |
| 4,280 | A format 1 call that the client declined, since it would wait too long |
| 7 | A `Send` too large for one bundle, which 0.6.0 split |
| 0 | A call that any lane had listed in the time assumed |

So the cause is the checker's assumption. It is not the machine, since no other kind of call was late, and 0.6.0 broke none. It is not the faults, since the run with none broke the settled rule in 3,873 of 4,348 cases.

Those breaches could hide a real one. So the added rule takes every unit that n-f lanes listed by its expiry, ordered or not, and demands a position under each settled time past those stamps. It never broke. With 150 ms added to each settled time of one record, it broke in 4,456 of 10,710 cases. With 100 ms it did not, so the settled time had that much slack.

## Readers that need signed clocks

A chain of two followers with `--via`, and a gateway, ran in both releases on one network of 0.7.0. Each was asked ten times a second whether it was ready. The phases were calm, overload, recovery, f hung, f dead, and overload with f dead. Operators shared one or two cores.

| Operators, tick and overload | Share of looks at which a follower was behind, in its worst phase | On 0.6.0 |
|---|---|---|
| 5, 50 ms, clients that follow the advice | 2% | 0% |
| 5, 50 ms, a flood that ignores it | 0% | 0% |
| 5, 1 s, that flood | 4% | 4% |
| 9, 1 s, clients that follow the advice | 6% | 5% |
| 21, 1 s, the same | 41% | 44% |

No gateway was ever behind. Followers were behind only in an overload or just after one, mostly with their operator. In no phase was one behind in over 5 looks in a hundred more than its twin, and none said that it lacked clocks. Ten looks in all blamed a certificate that was too old by the signed clocks. One earlier run with the flood ended in its set-up, which dialled a dead operator.

## Not run

- Liars, retention, buckets, full disks, power cuts, and steps of the clocks.
- The TypeScript and Python clients, and transactions through a gateway.
- A record at 21 operators, or in an overload. Readiness on long links, or through separate doors, in an overload.
- Races of takers against cancels. The records show only that readers agree.
- Stamps for the two unchanged runs and the two upgrades, so their late breaches were not sorted.
- Format 1's order within an account, beyond the mark on swapped receipts.

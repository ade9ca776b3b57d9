# The ninth independent check

A model that wrote none of the code listed what the manual promises of bundles, recorded real clients under faults, and judged the record with a checker of its own.
It ran the product's programs as processes, behind relays that delay and cut links, on about six cores of a very busy machine.

**No run lost or moved a receipt, let a call pass one that it follows, or ordered a call that had ended as not sent or never.** It found that one account over its limit slows others, and that a low `max_expiry_ms` shut streams out of distant followers.

## The runs

There were 25, from d556ebb to 6a5cbee, with 2.7 million positions. Each had five or nine operators, two more doors, two followers in a chain, and three order books: one killed after every fault, one behind a follower, and one that replayed.

| | What |
|---|---|
| Clients | Streams in Go and TypeScript: direct, forwarded and through followers. Chains across accounts, cancels, bundles of up to 1,024 calls, lifetimes of 1 ms to 30 s, a slow wallet that declines, and clients that close at once. Format 1, resends, and `POST /v1/bundles` with the successor first. |
| Faults | Kills, pauses and cuts of operators, doors and followers, and of all operators at once. Empty, old and damaged disks, pruning, new keys, a cut of 130 s, and an overload in which 43,000 sends ended as never. |
| Lies, by one operator | Successors first, reversed reports, forged bundles and headers, bad signatures, equivocation and censorship. |
| Upgrades | A network that 5c5849b began, killed under load and taken across the seam. |

| Promise | Verdict |
|---|---|
| Receipts match one gap-free feed at every honest node, and the audit passes | Held. The pruned run's audit was not judged. |
| A stream keeps its order, a cancel follows its order, and one `Send` is not split | Held |
| What ends as not sent or never is not in the feed, and what gets a 202 is | Held |
| No node denies an ID that has a position | Held, in over 200,000 requests, also at pruned and refilling nodes |
| Every call ends | Held. Some ended as not known yet, as documented: behind a follower whose requests to all but one operator were cut for 14 s, and against operators of 5c5849b. |
| Never within 3 s, and a receipt within 5 s (10 s after an outage) | Held for bundles, but at a tick of 1 s: there a proof took 4.0 s, and a forwarded call 8.1 s with one operator paused. Two proofs took up to 3.6 s at round trips of 700 ms, but the tester asked only after its POST had failed. |
| The settled time never falls, and the order books agree | Held |
| Nothing that all had listed by a settled time comes after it | Held for 84 calls checked against the signed reports, among them the closest of three runs. |

Three of the runs also failed by the tester's fault. It started an order book and submitted a change while all operators were down, and it judged settled times after `rules submit` had rightly refused for a dead operator.

## What it found

| What happens | Cause | State |
|---|---|---|
| One account sends 1.5 times its limit. A light stream of the same client waits about 1 s, and loses 4 to 13% as not sent. Another client behind the same follower waits 0.7 s. With a connection of its own it waits 0.1 s and loses nothing. | Operators pace a connection as a whole once one of its accounts is over the limit. | Not fixed by this check. |
| The light stream was shed as overdue even when its longest wait was 60 ms. | A chain was judged by all its client's open calls. | Fixed in 57b56f1. That alone does not cure the row above. |
| With `max_expiry_ms` at 1,000, one of 1,559 sends through a follower was ordered. | The default lifetime was the cap, and a follower's clock trails by its distance. | Fixed in 24204e9: the default is at most half the cap. A lifetime that is set to the cap still waits 1.5 s there for a resend, or dies if the cap is shorter. |

Use from the manual alone, with bad IDs, proofs, expiries and bodies, gave clear errors. `receipt --wait` waits in silence for an ID that expires centuries ahead.

## Leads

- In three runs, format 1 calls with a short life that were made in an outage ended only 10 s after their expiry, though the network was back. That is within the manual's bound, and is not traced.
- Before the seam, a stream with an open call can be shed as `busy`, where the manual says `not_enabled`.

**Not run:** 21 operators; several liars; tilt, and promises 3, 6 and 7 between traders; wrong clocks; power cuts; full disks; browsers; many machines.
This check closes none of the [known issues](../docs/known-issues.md).

## After the core's rework

A second model, which also wrote none of the code, took over the harness. It added kills timed to checkpoints, idle spells, wrong clocks, two liars, and a check that what is sent after a receipt comes after it.
Its eight cores were shared and mostly saturated, at load averages of 80 to 230 on 32 cores.

**No run lost or moved a receipt, let a call pass one that it follows, or ordered a call that had ended as not sent or never. Bounds on time were missed, and the witness failed.**

Eleven runs judged 1.7 million positions, from Go Streams and format 1. All honest nodes served one feed, every audit passed, and the order books agreed.

| Build | Faults | Bounds on time |
|---|---|---|
| 0353c63 | A pause and a cut of 35 s, empty and old disks, all killed at once | Missed: receipts took up to 9.8 s |
| 0353c63 | Clocks off by 150 ms each way and by 10 minutes, idle spells, kills at checkpoints and while joining | Missed: receipts 6.9 s, proofs 3.7 s |
| 0353c63 | A network that 5c5849b began, taken across the seam, then kills at checkpoints and lost disks | Held. Some bundles sent to 5c5849b ended as not known yet. |
| 0353c63 | One liar of five, with pauses, cuts and kills of others | Missed: three proofs, up to 3.6 s |
| 0353c63 | 4,000 more calls a second, with a pause and a cut of 20 s, and kills at checkpoints | Missed: receipts 7.0 s, and format 1 proofs 10.5 s after an outage |
| 0353c63 | Overloads with a kill, a pause and all killed | Held |
| e502eb5 | 4,000 more calls a second, with four pauses | Held |
| e502eb5 | Two liars of nine, with a pause, a cut, an empty disk and a kill of others | Held |
| f04a32c | Kills of one and of all at checkpoints, a pause, idle spells, empty and old disks | Held |
| 7c31345 | Overloads with a kill and with all killed, then kills at checkpoints, a pause and an empty disk | Held |
| 7c31345 | One account over its limit | Held |

One more run was given up when `rules submit` refused, since every operator was behind.

### The witness, with nine operators and seed 623654950

| Build | Load average at the end | Broken |
|---|---|---|
| 0353c63 | 174 | `client-outcomes`, `bounded-time`, `recovery`. It never got to its faults. |
| 0353c63 | 94, and 218 at the long waits | `client-outcomes`, `bounded-time`, `progress` |
| f04a32c | 187 | `client-outcomes`, and `recovery`, which ended the run: a new disk was still fetching reports after 30 s |
| 7c31345 | 176 | None, but it played only four faults, among them the three that had failed, and refused nothing |

Every check of safety held in all four. In the second run, the threads of eight sampled processes waited for a processor 25 to 40 times as long as they ran. The tester's other runs were part of that load.
At the first `busy` that it lists, the four operators whose logs were read all had the feed over 2 s behind, where operators refuse by rule. Through the long waits blocks went on at about 20 a second.
That points to the known issue of saturated processors, but no run had idle cores to prove it. Two idle networks side by side trailed the clock alike: a median of 0.36 s at 0353c63, and 0.46 s at 5c5849b.

The seed was later run on 16 cores of its own, with all 17 faults of the plain deck, split by `-faults` into runs of 6 and 11. Every check held in both, and in the first, which had the new disks, the longest wait was 493 ms. That is not the same draw of faults as one whole run.

### Leads

- In one run seven direct calls, and in another one, were passed by a call sent over 1 s later. The record does not say whether operators had refused or held them. A second try, with the first run's seed and load, had none.
- Format 1 calls made in an outage again ended 10 s after their expiry.
- One account over its limit still cost a light stream of its client 6 of about 4,000 sends at 7c31345, and 131 in a more starved run, where other clients lost some too.

**Not run:** TypeScript, pruning, new keys outside the witness, and all else that the first tester left out but liars and clocks.

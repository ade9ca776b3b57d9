# The thirteenth independent check

A model that wrote none of the code ran the operators of 7f2ad47 under faults and overloads. It recorded what real clients sent and got back, and judged that against [the promises](../docs/promises.md).

**No run lost or moved a receipt, or gave a false outcome.** It found two small faults in clients, which are fixed. **The whole witness failed twice**, on time limits and refusals, while other work saturated its cores. Only a shorter run was tried on quieter cores, and that passed.

## Method

Eight runs (seeds 7101 to 7108) gave 6.9 million positions. One had nine operators, and the rest had five. Each had two separate doors and two chained followers. Proxies cut links and added up to 30 ms.

- **Clients:** Go Streams and format 1, TypeScript and Python Streams, HTTP, and 1,686 `submit` commands. The last two runs had the TypeScript and Python of e06ebc7 and cee783a.
- **Faults:** kills, pauses and cuts of one, two or all operators; old, empty and damaged disks; kills during joins; paused doors, followers and clients. Operators joined from a checkpoint 35 times.
- **Overload:** in five runs, all operators shared two or three cores and were offered 25,000 to 50,000 calls a second. Cutbacks reached 98%. Some floods ignored them.

The checker extends an earlier tester's. It uses the Go client to verify proofs. It caught all five falsehoods that were planted in one record.

## Verdicts

| Promise | How it was checked | Verdict |
|---|---|---|
| 1: a receipt is never lost or moved | Every reported position against the final feed | Held |
| 2 and 5: one sequence, with or without a quorum | Every node's whole feed, and three order books, of which one was often killed | Held |
| 3, 6 and 7: fair order | The witness, and an audit of every run | Held |
| 4: ordered within 5 s | Waits with one operator out, and each direct client's longest wait | Held. An overload reached 5.0 s. Each longest wait above that spanned a loss of the quorum, and ended within 5 s of its return. |
| A Stream keeps its order, and a bundle is whole | Every send against the one before it | Held |
| A call ends once, and "not sent" and "never" are true | Every outcome against the feed | Held |
| No false statement of never | Nodes were asked to deny ordered IDs over 137,000 times | Held |
| A proof of never within 3 s | Each one's time, away from faults | Held for bundles. See below for format 1. |
| A cancel leaves at once in an overload | Cancels from all three clients | No cutback took one. **TypeScript and Python held some back.** |
| An ID has one position; a later send comes after a receipt | Resends up to 20 s later, and the record's times | Held |
| Format 1 swaps are marked | 179,884 receipts, while stalled doors closed 33 streams | Held, with 94 marks |
| A node that is behind does not answer as current | Lookups of receipts at every node | Held |
| An account's feed has each call once, in order | 135,741 calls against the whole feed, through followers' kills | Held |
| Recovery needs no help | Readiness within 45 s of each fault; forks in the audits | Held, with no fork. The witness's stricter limits broke. |

## What it found

| What happened | Cause | State |
|---|---|---|
| Once an overload made operators say `behind`, TypeScript and Python held a cancel for 2 s, and ended it as not sent. | They wrote only to ready nodes. | Fixed in cee783a. One run since showed none. |
| For half a second after all operators woke from a pause, those clients refused calls with "this machine's clock is off by 3 s". | They counted the clocks of nodes that were not ready. | The same. |
| TypeScript gave that message for 1 s through two followers, after one operator's pause. | Not known. | Seen once, before that fix. |
| After all operators were killed, three format 1 transactions had their proofs of never 10.5 s after expiry. That failed run 7108. | The checker calls `Await` only when `Send` ends, which can be 10 s after expiry. | No promise broke. It recurred in one of three more runs, where a second client's `Await` had every proof within 3 s. |

Another of those three runs failed because it ended before the checker's late readers of accounts began.

## The witness

All runs had seed 32579194. Its checks of receipts, order and promise 4 held in each.

| Run | Result |
|---|---|
| Whole, on 6 shared cores, at a load average near 100 | All three networks **failed**. Each missed the 30 s for readiness. Two also refused a light load. |
| Whole, on 12 shared cores, at the same load | All three **failed**. Each refused a light load. Among nine, an old disk took 32 s to become ready. An empty disk took 71 s to fetch 330,000 positions and their reports. |
| Six faults among five and nine operators, on 16 quieter cores | Passed, with no wait above 2 s. It included the faults after which those two networks were late. |

The known issues list slow recovery on saturated processors. The network that replaces every disk was not run on quiet cores, so a slower refill is not ruled out.

## Not checked

- Liars, and so promise 8 and bars.
- 21 operators, the full load, and a join that waits for the next checkpoint.
- Whether a joining lane really kept time while the others needed it. Runs aimed at that, but nothing recorded it.
- TLS, retention, buckets, full disks, power cuts, wrong clocks, upgrades and browsers.
- The settled time, beyond that it never falls.
- Bad signatures, final refusals and heartbeats, except by the witness.

## The witness on idle cores

The whole witness was later run once with the same seed, on c7be82e and 32 idle cores. The network of nine and `replace-every-disk` passed. **The network of five failed `bounded-time` in one case of 65,044.**

That transaction was of format 1, and expired 2 ms after it was sent. Three operators refused it as expired at once. The other two answered `expired` only 1.4 s later, so the witness counts them as having admitted it. It was never ordered.

One of the two had been cut off, and was back in step only 15 ms before. Whether both lanes listed it was not checked. So it is not known if the product broke promise 4, or if the witness counted a faulty operator as honest.

# Provable partial reads

## The problem

The whole feed takes over 200 Mbit/s at 150,000 tx/s, and TypeScript and Python read about 12,000 and 21,000 calls a second. [The account filter](account-filter.md) cost 3 to 4.5 kB a call, knew no markets, and could not show that nothing was missing.
An entry names no account, so the certified tree cannot prove absence. Operators' cores are what the main job lacks most, and keys and topics are free, so a proof must not cost more when a flood makes them all new.

## Options

Only the last was built whole. The second was a prototype, and the other figures are estimates.

| Design | An operator at 1,000,000 tx/s | Why not |
|---|---|---|
| A second root in each certificate | All 21 always pay, before they vote | It needs an edition, certificates have no room, and it delays receipts. |
| Signed trees with a leaf for each key, of its positions, and a second tier each 64 s | 0.3 core, or 3.0 to 3.5 if all keys are new | A flood multiplies it. Calls still need today's proofs, of hundreds of bytes. Signatures must be stored, pruned, uploaded and repaired. |
| Fixed buckets by a hash of the key | About 0.3 core | A reader gets its bucket's other calls. A rival can grind keys into it, and a maker lands there by chance. |
| Operators sign a digest for each key that is asked for | Grows with readers | Every follower's list differs, so nothing is shared, and a new reader's past is a new scan. |
| **One sorted tree of a record for each call, signed on demand** | 0.34 to 0.40 core at f+1 operators, and nothing with no reader | |

The chosen tree has no notion of a key's list. It sorts records of account or topic, offset and the call's hash, and two neighbours prove any run whole.
So its cost does not depend on keys, and a page may begin or end anywhere in a run. It covers the calls themselves, so an excerpt needs no certificate, bundle header or path for each call.
The price is trust: content rests on f+1 signatures, as a proof of never does, and not on a quorum.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| What is stored | Nothing. The latest committee signs any range of the past again. A restart, a bucket and a handover then need no code, and retired keys prove nothing. | Stored signatures need every follower to gather them always, so operators would pay with no reader. A follower that was away would have gaps anyway. |
| History that operators have pruned, or operators of 0.6.0 | The client reads the whole feed and filters it. That is always complete. It takes f+1 refusals, so liars cannot cause it. | An error would leave a reader to write that itself. |
| Where sections end | In the present, with each 100 ms of agreed time, so all followers ask for the same ones. In the past, at multiples of 65,536 positions. An operator signs any range, and the first kind costs it nothing more. | With blocks as sections, an idle reader would get five times the proofs. With only agreed cuts, a quiet day would have 864,000 sections. |
| When an operator works | From the first request until 10 s after the last, as blocks come. | On each request, it would find the calls gone from memory, and pay twice as much. |
| Whom a follower asks | The f+1 that answered first last time. It asks all once one fails, disagrees or is 250 ms late. | Asking all makes 21 operators pay in place of six. |
| Records in a leaf | Eight | Four would save an idle reader a sixth of its bytes, and cost operators about a tenth more hashing. |
| Transport | A long poll, as before. | A frame would add a branch to every door and desk. |

`/v1/calls` and its index stay on followers. The support page searches backward with it. Sections would take about 40 s of a core for the 50 million positions that it searches at once.
`FollowAccount` uses it too. At f3661aeb that was `Select` and a lookup for each receipt, which [was too slow](check-of-partial-reads.md#followaccount).

## Figures

`BenchmarkSection` times an operator's work from the archive to the root, with payloads of 89 bytes in bundles of about three. These are six runs on a quiet Zen 3, which has no AVX-512.

| Calls | ns a call |
|---|---|
| Uneven, among 2 million accounts | 327 to 403 |
| Every account and topic new | 336 to 394 |
| All accounts share their first eight bytes | 334 to 368 |
| The past, from the archive's disk | 744 to 824 |

A call takes about seven blocks of SHA-256, which is some 200 ns there. So the work is within twice its floor.

On a Zen 4 whose other cores were all busy, the first version took 658 ns. Reading into reused memory and keeping no call made that 581 in one run, and cut garbage from 290 bytes a call to 21.
Fetching rows ahead of their use then took it from 550 to 609 ns down to 474 to 503, in three alternate runs.

### Readers

`go run ./test/timings select` trades on 64 Streams with uneven topics, reads some at a follower, and fails unless the calls are exactly those with receipts. These are single runs over loopback, on nine cores of a busy Zen 4. Bytes include HTTP.

| Network | Reader | After its receipt, p50 / p99 | Bytes beyond a call |
|---|---|---|---|
| 5 operators, 100,000 tx/s | 23,000 calls a second | 71 / 132 ms | 57 |
| The same | 374 a second | 66 / 126 ms | 86 |
| The same | None | | 5.5 kB a second |
| The same, with 2,000 idle readers, which cost the follower about 0.7 core | 23,000 a second | 62 / 254 ms | 57 |
| 5 operators, 300,000 tx/s | 13,000 a second | 30 / 144 ms | 57 |
| 21 operators, 5,000 tx/s, too many for those cores | 1,139 a second | 141 / 576 ms | 66 |
| The same, while five hang | 1,141 a second | 81 / 397 ms | 67 |
| The same | 213 a second | 75 / 404 ms | 108 |

With 21 on nine cores, receipts themselves took 600 to 800 ms. Votes were late, so the follower asked all 21, and all did the work.

**At 1,000,000 tx/s the trail is not shown to be under 500 ms.** Six runs offered that to five operators and a follower on one 32-core Zen 3, for 8 s with no reader and then for 8 s with three. Every selection was right.
With readers the median call came between 209 ms before its receipt and 19 ms after it, but the p99 was 53 to 1,603 ms, and over 500 ms in four runs. The load got 70 to 88% through with readers, and 87 to 100% without.
One process both sent and read, and its receipts came later than its selections, so it may have been the limit. The runs with readers also always came second. So these do not show what readers cost the network.

| Client | 92,000 calls among 400,000, in three runs | 3 calls |
|---|---|---|
| `tidewater feed`, with its start | 0.22 to 0.25 s | 35 ms, for one |
| TypeScript | 0.81 to 0.98 s | 22 ms |
| Python | 0.84 to 0.86 s | 3 ms |

An idle reader passed over 3 million positions in 2.9 s, which cost the follower and each of two operators about 3 s of a core.
Against real programs, readers also got every call through a follower's kill, through an upgrade from 0.6.0 one operator at a time, and after all operators had pruned 2.3 million positions.

### The stage at 1,000,000

`BenchmarkTrail` plays 6 s of 1,000,000 calls a second to the Keepers of 21 operators and a follower, in one process and on one archive. The six nearest operators are 0 to 50 ms away and back. Three readers verify the selections of accounts with about 32,000, 940 and 21 calls a second. A call's trail counts from when its block was due, which is before its receipt. It leaves out the follower's reading of the feed, HTTP, and all trading. These are fifteen plays in six processes, on 24 or 32 virtual cores of an AMD EPYC.

| Plays | Operators asked | p99, ms | Longest, ms |
|---|---|---|---|
| Six with each operator held to half a core | 6 | 189, 190, 197, 201, 271, 371 | 411 |
| Three with a whole core | 6 | 198, 205, 289 | 314 |
| **Six that fell behind,** three of each kind | 21 | **2,411 to 5,778** | 5,817 |

Five of those six were a process's first play, which touches new memory, and the other was on a busy host. In each the benchmark's own feed ended 0.4 to 3.6 s late. Once votes are late the follower asks all 21, which then sort the past on the same cores, so a stall feeds itself there more than it would on 21 machines. What began each stall was not traced.

So half a core is enough for the present: `BenchmarkSection` took 315 to 359 ns a call in six runs beside these. But an operator that has lost a second sorts it as the past, at twice the cost and from the same share. By these figures a crowded one cannot then catch up at this rate. A cheaper past would need the archive to skip its check of what it reads, and was not tried.

## Wrong guesses

- A follower and the node that it asked both waited 4 s for signatures. So with hung operators, the answer `not_enabled` came just too late, and the reader waited for ever. Each wait is now shorter than the one round it.
- The tests had release 0.6.0 answer 404 to the new calls. It checks the query first and answers 400, so against the real program readers waited for ever. Clients and followers now go by the code.
- A reader that fell a few seconds behind had operators sort the same calls again, cut as the past. A follower now remembers its last 8,192 cuts and their votes.
- A follower kept only the last page of a large block in memory, so it would have read the present from its disk.

## Left

- The past costs a follower and f+1 operators about 750 ns for each position that a reader passes over. More than half is the archive's check of what it reads. An index on disk would help only the follower.
- An idle reader pays for every section. A tier of larger sections would cut that, and double the operators' work.
- Nothing was run on 21 machines.

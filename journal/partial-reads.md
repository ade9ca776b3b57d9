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
| History that operators have pruned, or operators of 0.6.0 | The client reads the whole feed and filters it. That is always complete. It takes f+1 refusals, so liars cannot cause it. | An error would break programs that followed an account under 0.6.0. |
| Where sections end | In the present, with each 100 ms of agreed time, so all followers ask for the same ones. In the past, at multiples of 65,536 positions. An operator signs any range, and the first kind costs it nothing more. | With blocks as sections, an idle reader would get five times the proofs. With only agreed cuts, a quiet day would have 864,000 sections. |
| When an operator works | From the first request until 10 s after the last, as blocks come. | On each request, it would find the calls gone from memory, and pay twice as much. |
| Whom a follower asks | The f+1 that answered first last time. It asks all once one fails, disagrees or is 250 ms late. | Asking all makes 21 operators pay in place of six. |
| Records in a leaf | Eight | Four would save an idle reader a sixth of its bytes, and cost operators about a tenth more hashing. |
| Transport | A long poll, as before. | A frame would add a branch to every door and desk. |

`/v1/calls` and its index stay on followers. Clients of 0.6.0 use it, and the support page searches backward with it. Sections would take about 40 s of a core for the 50 million positions that it searches at once.
The three clients no longer use it. `FollowAccount` is `Select`, and a lookup for each receipt.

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

## Wrong guesses

- A follower and the node that it asked both waited 4 s for signatures. So with hung operators, the answer `not_enabled` came just too late, and the reader waited for ever. Each wait is now shorter than the one round it.
- The tests had release 0.6.0 answer 404 to the new calls. It checks the query first and answers 400, so against the real program readers waited for ever. Clients and followers now go by the code.
- A reader that fell a few seconds behind had operators sort the same calls again, cut as the past. A follower now remembers its last 8,192 cuts and their votes.
- A follower kept only the last page of a large block in memory, so it would have read the present from its disk.

## Left

- The past costs a follower and f+1 operators about 750 ns for each position that a reader passes over. More than half is the archive's check of what it reads. An index on disk would help only the follower.
- An idle reader pays for every section. A tier of larger sections would cut that, and double the operators' work.
- Nothing was run on 21 machines.

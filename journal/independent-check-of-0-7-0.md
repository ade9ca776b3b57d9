# The independent check of 0.7.0

A model that wrote none of the product listed what the brief and the manual promise. It recorded what clients sent and got back while real processes failed and lied, and checked the records. It repeated that on the final code, **108e5d12**, with new seeds.

**No run lost or moved a receipt, forked, or gave a wrong answer.** It found [one bug](bug-unpaid-call-holds-the-horizon.md), which 4b9a18c5 fixed: with passes, one dead operator and a stranger could stop all proofs of never. **Four final runs failed a limit of time or refusals.** The host took up to 40% of the cores' time, so these runs say little about speed.

## The market

No earlier checker joined the new features with liars, power cuts, retention or the seam. [`lab/market`](../docs/testing.md#the-market) does.

- One operator leads first, and tells one of eleven lies every 8 s. It and most others are `tidelab` operators, which lose unsynced writes at each kill. Two run `tidewater` with a door, and there are three followers.
- Go, C and Rust traders send about 800 calls a second. Some have passes, one exceeds its pass, and a stranger has none. Eight pairs race cancels against takers, and a wallet grants and revokes keys.
- Three books execute the feed. One is killed every few seconds, and one replays it at the end.
- Seven faults come in a seeded order, among them three blackouts, a paused quorum and a lost disk.
- A run with the seam starts on 0.6.0, and upgrades one node at a time, with a blackout halfway. All then lose power within 1.5 s of the command that changes the rules, and return with passes.

It verifies proofs with the product's client, so the witness ran too. Its test plants a breach of each rule that the judge counts.

## The final runs

None is left out, and no failed run was played again.

| Run | Seed | Calls | Stolen | Result |
|---|---|---|---|---|
| Market, five operators | 811 | 76,511 | 40% | Held |
| Market, five, with the seam, and pruning at eight nodes | 813 | 324,807 | 33% | **Failed:** the maker's client held back 55 calls as `busy`. |
| Market, nine, with the seam | 815 | 222,703 | 35% | **Failed:** it held back 547, all before the upgrade ended. |
| `tidelab`, five, with doors, ten lies, two blackouts, a rotation, a split and an audit | 81 | 38,210 | 25% | Held |
| The same with passes and spam | 81 | 38,210 | 26% | **Failed:** 289 breaches of promise 4. Those listed were final 5.5 s after a blackout. |
| That run again, as a control on a quiet machine | 81 | 38,210 | 0% | Held |
| `tidelab`, nine, with doors, ten lies, power cuts, an empty and an old disk, a rotation and an audit | 81 | 38,210 | 10% | Held |
| `tidelab`, five, with passes, spam and one dead | 81 | 22,760 | 23% | Held |
| `overload.json` at a quarter of its rate | 303 | 1,415,486 | 26% | Held, but **ordered nothing** once the overload began. |
| The same again, as a control | 303 | 1,415,486 | 7% | The same, from a few seconds into the overload. |
| The same, with five cores for the generator in place of one | 303 | 1,415,486 | 18% | Held. It ordered 37,900 of 55,000 a second, and all afterwards. |
| `streams-under-faults`, [as adapted](adapted-checks.md#a-false-alarm-of-streams-under-faults) | 81 | 40,843 ordered | 35% | Held, with three excused rules of time broken. The examples are all of format 1, whose calls wait for their turn. |
| The witness, five | 81 | 107,092 | 21% | **Failed** three checks of time and refusals, below. It played no faults after the failed recovery. |

The market demands that every call of one maker is ordered within 5 s, away from outages. That is stricter than promise 4, since a call that is held back was never received. The slowest receipt there took 2.9 s. In the `tidelab` failure the operators took 1.6 s to start, and the liar then led for 3 s. The lab allows 5 s after an outage, and the manual 10 s.

In the witness's run, an operator with an empty disk was ready after 34 s, where 30 are promised. Doors refused 62 calls when they should have been open, and eight format 1 calls ended as not sent or never when the witness expects a receipt. Its checks of proofs, order and waits held. Starvation is the likely cause of all four failures, but **only the lab's run has a quiet control.** Controls of the witness and the market were cut off at 270 s, when the host took a quarter again.

The two overloads that ordered nothing had a generator that ran 5 to 12 s late, which is more than a call lives. With enough cores it ran 0.1 s late, and the network kept ordering. The lab passed all three, so read its `late p99` beside its verdict.

## Each promise

Counts are of the two markets with the seam.

| Promise | How it was checked | Cases | Verdict |
|---|---|---|---|
| 1. A receipt is never lost or moved | Each against the last feed, and every other checker | 415,793 | Held |
| 2. One gap-free sequence, and an ID at most once | A live reader, the archive, and the end at each honest node | 420,219 positions | Held |
| 3, 6 and 7. Fair order | `tidelab`, from the signed lanes | Five runs | Held |
| 4. Ordered within 5 s | All checkers | | Missed in one run, by the lab's limit. Three more had calls refused or held back. |
| 5. Nothing inconsistent with no quorum | Blackouts, pauses and splits | | Held |
| 8. Liars' gain is bounded | `tidelab`'s races and twins | | Held. The published tilt was not measured. |
| A Stream keeps its order, through holes and allowances | Positions of each trader's calls, and of cancels | 399,454 and 16,339 | Held |
| A Send stays together | Consecutive positions, or none | 401,286 | Held |
| Each call ends once | Go, C and Rust | 547,510 | Held |
| What ends as never or not sent has no position | Each against the feed | 7,559 and 124,158 | Held |
| A proof of never within 3 s | `tidelab`, with its allowances for faults | | Held after the fix |
| Calls beyond passes keep to the free part, and strangers get it | A bound at each such position, and `tidelab`'s | 12,313 | Held |
| A selection has every call, and no other | Go, C and Rust, resumed at random, also over pruned history | 336,934 | Held |
| No taker beats a cancel that was kept sending | The book's trades, through stalls, under edition 8 | 909 races | Held |
| All copies of a venue agree, and tell no event twice | Logs, hashes, and a reader that hopped between copies | 139 kills, 216,290 events | Held |
| A granted key trades for its owner until it is revoked | The book's line for each call | 6,558 | Held |
| An upgrade moves no receipt | From f6eab41c to edition 8 | Two runs | Held |
| The network recovers unaided, and is ready within 30 s | After each fault | 34 faults | It always recovered. **Two empty disks missed the 30 s:** the witness's, and by our estimate one among nine, at about 37 s. The market starts that clock too late to count it. |
| Anyone can recompute the order | `tidelab --audit` | Three runs that passed | Held |

## Earlier runs

These ran from 84485c6d's time to dfc7d707, mostly with over a third of the time stolen.

| Runs | Result |
|---|---|
| Six markets, with 1.1 million calls | One passed. Four failed the maker's 5 s. Three showed mistakes of the judge, below. |
| Two more markets | Timed out with no verdict. |
| Nine of `tidelab` | Four passed, and five broke only promise 4, with the generator over 0.6 s late. One of those showed the bug. |
| `overload.json` at its full rate, by mistake | It ordered nothing after 16 s, with the generator up to 48 s late, and was stopped. |

The judge was wrong in four ways, each against the manual or the lab's own source. It expected the book to execute an order that an outage had held past its expiry, and to start while no node could be reached. It expected a format 1 call never to end with `ErrNoReceipt` in an outage. And it took the liar's repeated nonces for repeated IDs. Only its author has read these corrections.

## Not checked

- 21 operators, the brief's rates, long links, TLS, and more than one liar at once.
- Lying followers, and operators that sign false selections. A selection's trail of 500 ms.
- Lost unsynced writes of followers and books, which were only killed. Full disks and buckets.
- The dead man's switch, passkeys, an issuer's total, and passes that expire.
- The witness among nine, its upgrade, and the rest of its faults.
- The TypeScript and Python clients, the rollup, and clients of 0.6.0 across the seam.

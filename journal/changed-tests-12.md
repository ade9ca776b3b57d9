# The tests that 0.7.0 changed, read again

A fault test may not be loosened, and a wrong one is replaced by one as strict. A model that wrote none of the change read each test, judge and checker that was removed or changed since 0.6.0, outside `evm/`.

## Strictness that was lost, and is back

| What had changed | Now |
|---|---|
| Seven of the simulator's tests of a trader's order went with the nodes' holds. The clients still promise that order. | `lab/sim/passing_test.go` plays their faults against the real sender, in five tests. Four run both in format 1 and on a Stream of several accounts, and the blackout had a Stream twin already. Each fails with `Unordered`, and each Stream case fails without its chain. |
| Four tests of what is pending past its expiry ran only in edition 7. | They also run in edition 8, where f+1 lanes hold the horizon. All four fail there if format 1 is never viable. |
| The surge with dear work went from 16 seeds to one, and the liar beside refusals from 16 to 6. | Both have 16. As expected failures they had stopped at their first bad seed, so only all 16 show that they are fixed. |
| Promise 4 counts no late report, which is sound only with the judge's `RuleInTime`. Nothing showed that rule firing. | A test plants a late stamp. |
| Through failed doors and a dropped line, the only trader at full pace was `Unordered`, and could mark swaps. | A Stream sends at that pace too, and may swap nothing. It may decline a call at `Send`, as it does with no operator in reach. |
| The witness's format 1 trader had one account and waited for receipts. | It has its old pace, with three calls for each account in turn. |
| Stored data opened, rotated its keys and crossed the seam with no load, since no folder's rules admit calls. | A folder of 0.6.0 does all three under load. |
| TypeScript's tests of order went from 300 and 60 calls to 12, and one stopped reading positions. | They send as many again, in runs of 12 for each account. |

I guessed that edition 8 would answer `timeout` for a pending ID, as edition 7 does. It says nothing until the horizon moves, of that ID or of any that expired later. The twins assert that.

## Gone by design

- Order across accounts in format 1, and every test of holds, Release and Held at the door, the replica and the clients.
- A position for a format 1 call that at most f lanes listed, after its grace. The blackout test demands one within the grace.
- Everything that served only peers of 0.5.0, and trading under editions below 7.
- The order's bound of one deadline on a wait. It is 3 s in edition 8, and a third of the property tests' worlds keep the old bound. Promise 4's 5 s is unchanged in every judge.
- A follower's empty call. Signed clocks have tests of their own.

## Changed, and as strict

- `test/load_test.go` is `Unordered`. It never judged order, and keeps its rate and its demands.
- The simulator's calm approves new rules only if the stored ones admit nothing. In any other run that step takes no time.
- The simulator, the witness and `lab/check` each excuse a late format 1 report only from the crossover on.
- The simulator's crowd plays other histories on the same seeds. So the two seeds that once lost a call in a surge no longer show that fault, and `RuleInTime` guards it.

## Still weaker

- Only the simulator checks that an operator lists by its expiry what it admits. The witness and `lab/check` demand an answer, but would excuse a late stamp. In edition 8 the witness's `listed-late` counts cases, and cannot fail.
- Through refusals, format 1 must carry 10 calls and tell the rest that they came too fast. The old demand, half of all calls, now falls on the Stream.
- Operators hold takers for `advice.ResendWithin`. The Go client resends by that constant, but TypeScript and Python have their own copies of its 3 s.

## The promises

`docs/promises.md` is weaker than in 0.6.0 in four ways, each by this release's design: format 1 must be listed by its expiry; a lane that is 120 s behind counts as faulty for it too; the Go client keeps each account's order, and not that of all its calls; and `Unordered` keeps none. The first two are worded for every edition, though edition 7 keeps its old rule.

## Dead code

`deadcode`, and a count of each field's reads and writes, found nothing that the change left unused. `Lanes.Premature` and `listing_expiry.go` serve only editions 6 and 7, and are needed while a network can still be on those.

## The tests that the later fixes changed

Another model, which wrote none of those fixes, read their changes to tests and judges, `evm/` included.

| Strictness that was lost | Now |
|---|---|
| `lab/check` rounded a limited settled time down. Readers act on a time up to 63 ms later, so a false claim of that size passed. | It judges the time that readers act on. A planted claim of 40 ms too much fails, and passed before. |
| The simulator's judge of takers passed over an entry by that same early time. | It judges every entry that releases the taker. |
| The test of live readers and replays demanded that half of the takers go, for each seed and short delay. Its replacement only summed them over all seeds. | It demands both. |
| Only one of the 63 codes was read as an entry from before edition 8, in Go's `NoteEditions`. | All are. The test fails if only that one is handled. |
| The bound on a reader's requests for clocks came from the product's own constant. | It is the number, 601 in five minutes. |

| Changed | Verdict |
|---|---|
| A turn with no proof ended after silence. | The old test demanded the bug. One replacement keeps its times, and the other demands f+1 answers of `pruned`. |
| An upstream that hides half of a step in the clocks is caught within the limit, and no longer at once. | Weaker, but within the promise of 3 s. No disproof is left to test. Two neighbouring cases went from about 11 s and 60 s to the limit. |
| The known bug of delays over 200 ms, and the tests that now use a delay of 24 h | The first is now a demand, on both sides of the time served. In the others those digits now mean the longest limit. |
| The vectors of settled times, in three languages, and the ledger's model | They state the new rule exactly, and cover more. |
| The gateway's hold, words, limit on subscriptions, and rewound filter | The same assertions with the new figures. The junk has doubled. |
| A plain key's `cancel NONCE of KEY` gets other words. | It is still ignored. |
| The door's opening | Stricter: a lost door counts at once. |
| The judge of [takers in a door's stall](check-of-takers-nonces-and-edges.md) asks the cores what is final, and no longer goes by receipts. | The old one was wrong, since a stalled door holds receipts too. The new one excuses takers that become final while it asks five cores, where the old one excused 60 ms. That time was not measured. It was read, and not run again. |

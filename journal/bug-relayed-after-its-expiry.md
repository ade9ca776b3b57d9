# Honest lanes relayed an expired format 1 call, and it was never ordered

> **Partly replaced** by [One horizon for both formats](one-horizon.md). This fix now holds only for calls that expired before edition 8.

From edition 8, [one horizon](one-horizon.md) replaces this.

| | |
|---|---|
| Found by | A model reviewer, by reading. [Stricter checkers](changed-tests-7.md) confirmed it. 5e0f9c8c has it too. |
| How it showed | More than f honest lanes listed a call that got no position, which breaks promise 4. It showed in 37 of 500 simulated seeds, and 1 to 6 times in each of four runs of the witness on starved cores, as `listed-late`. |
| Cause | At most f lanes listed the call in time, and the cut left them behind. The others relayed it after its expiry, when the ledger took it for dead. |
| Fix | Past the expiry, an operator relays a call only if it cannot die: a final block has made it pending, or 2f+1 lanes list it. Until a final block tells, the call is set aside, with its account's later calls behind it. Those that f+1 lanes list wait for 600 ms at most. Nor is a dead call listed with the rest of its frame, or ahead of one that waited behind it. No agreed rule changes, so this holds in every edition, and proofs of never are as before. |
| Test | `TestWhatIsRelayedAfterItsExpiryIsOrdered`, `TestAPendingCallIsRelayedAfterItsExpiryAndKeepsItsTurn` and `internal/replica/listing_expiry_test.go`. The simulator's judge now counts late reports of format 1, and found none unordered in 300 seeds. On one core, the witness found `listed-late` in two of three runs before the fix, and in none of three after. All six failed other checks there. |
| Cost | A call that expires before it is relayed waits for one more agreement, and so do the relays of its account's later calls. So a client can slow its own relays: on simulated links of 140 ms, from 125 to 400 ms. That is past `deadline`, which [a liar could use to gain tilt](bug-slow-relays-lift-the-floor.md#what-is-left). That attack was not played. |
| Tried and failed | At first the call held up its lanes' whole lines. A model reviewer then sent ten short-lived calls a second, and bystanders' relays took 369 ms, which is [past `deadline`](bug-slow-relays-lift-the-floor.md). `TestAnExpiredCallDelaysNoOtherAccount` guards that. |
| Not chosen | A grace like that of bundles. A proof of never already takes up to 2.2 s of its 3 s, and a lane can be later than any grace. |

One of the 300 seeds, 710128, [recovered late from a surge](bug-six-seeds-recover-late.md). Its story does so in 1 of 16 draws without the fix, and in 2 with it.

## What no fix can do

The call itself still expires, although one operator reported it in time. That operator refuses it as `expired`, and it gets a proof of never.

The others cannot tell a late lane from a dead one. Were it dead, they would owe the proof within 3 s of the expiry. So they sign it in both cases, and the call must then never be ordered. `TestACallThatOneLateLaneListedInTimeIsOrdered` is expected to fail. The comment on `client.ErrNoReceipt` had promised that such a call is ordered, and now says that it may be.

## The same mistake at the door

| | |
|---|---|
| Found by | The simulator, in 8 of 8,000 seeds, such as 505000671. |
| How it showed | In a surge, more than f lanes listed a call up to 0.6 s after its expiry, and it was never ordered. |
| Cause | None of those honest reports was a relay. The desk admitted the call in time, and it waited behind a refusal on an ordered stream. The lane listed it when its turn came, and nothing judged its expiry again. |
| State | **Open.** The lane passes over such a call only once a final block shows it dead, which mends one of nine failing seeds. The client gets a true proof of never. At cc990d86 it showed in 9 of 10,000 fresh seeds, such as 700000806. Five others [recovered late](bug-six-seeds-recover-late.md), and the rest passed. |
| Test | `TestACallThatExpiredAtTheDeskKeepsItsTurnUnlessItIsDead`. `TestWhatThreeLanesListAfterItsExpiryInASurgeIsOrdered` is expected to fail. |

A call that has just expired may still be ordered, if another lane listed it in time. To list it risks promise 4. To pass over it risks a swap. To wait until a block tells lets the next calls expire, so a steady client with short lifetimes would lose them all.

Three rules were built. A model tester's script ran five real operators with no fault, on links of 40 ms. Its Go clients had one account each, and most calls lived under 400 ms. Each cell is one run.

| The lane passes over | Seeds mended, of 9 | Receipts marked out of order | Calls that expired |
|---|---|---|---|
| Nothing | 0 | 0 of 7,397 | 1,350 |
| Any call that can die. It holds its account's later calls once (a8b12842). | 9 | 246 of 6,181 | 2,580 |
| A dead call, or one that can die and that no other lane lists | 7 | 96 of 10,401 | 1,932 |
| **A dead call only** | 1 | 0 of 8,140 | 1,622 |

The first of these rules passed 2,400 fresh seeds, and was then undone. It kept promise 4 only by not listing the call, which expired all the same. So no trader gained by it, and it swapped calls on a healthy network.

Not chosen: to refuse the frame as `busy`. That recalls all that is on its way from the connection, so anyone at a follower could get bystanders refused.

A sweep had the Go client send about 200 calls a second through a split, while doors refused at random. The calls lived 0.5 to 3 s. Each cell counts runs out of 108.

| | One account: promise 4 broke | One account: a swap | 16 accounts: promise 4 broke | 16 accounts: a swap |
|---|---|---|---|---|
| No rule | 7 | 0 | 2 | 9 |
| The first rule with no hold | 0 | 3 | Not run | Not run |
| The first rule | 0 | 2 | 0 | 11 |

The nine swaps with no rule are of calls that expired before their relay, which only their own account waits for. `TestACallThatExpiresBeforeItsRelayKeepsItsTurnAmongOtherAccounts` shows that, and is expected to fail.

# Honest lanes relayed an expired format 1 call, and it was never ordered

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

## A few seeds still show it

In simulator seed 505000671, one operator of five is deaf and one lies during a surge. The other three list a call 0.2 s after its expiry, and it is never ordered. Seeds 505003210 and 505003663 do so with two lanes, the first with no liar. All three have a surge in which some doors refused the call. About one seed in 800 fails so. How it passed the new rule was not traced, and no fix was tried. `TestWhatThreeLanesListAfterItsExpiryInASurgeIsOrdered` plays it.

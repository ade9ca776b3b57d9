# Behind a follower, outcomes came late or never

Model testers found these at 5e0f9c8c.

## How it showed

1. A follower was paused for 6 s under a maker with twenty Streams. Of 32,689 lost sends, 21,425 ended as unknown. In another run the last proof took 28 s.
2. With no fault, proofs for format 1 took up to 3.3 s behind one follower, and 3.8 s behind two.
3. A follower of two upstreams said `pruned` of an ID that had expired over ten minutes ago.
4. `Await` of a bundle's ID gave up after 10 s of a held horizon.

## Causes and fixes

1. An address had 1,024 inquiries a second, answered or not, and a relayed client waited only 10 s. That rate guards the follower's allowance for watches, but an answer earns its watch back. So an answered inquiry now frees its place at once. The excess waits in a queue for each address, for up to 10 s. A relayed client waits as long as a direct one, unless partial proofs show that its relays are too few operators.
2. Each follower waited for its own poll of `/v1/expiries` before it asked upstream. It now asks as soon as the ID has expired, for a client that takes statements.
3. The age stopped rings of followers from asking each other for ever. Now only an old ID that lately went unanswered is refused, and as `timeout`.
4. All three clients wait for a bundle's ID until a dead lane can no longer be holding it.

The first fix gave up at the first sight of a partial proof. A model tester lost 2,100 outcomes behind two followers, where sweeps fell between a proof's frames. The wait now starts anew with an ID's first statement.

Simply raising the limit was rejected. IDs that nobody answers are asked for every second, so a stranger's could then use up the allowance that traders' receipts need.

## Cost

The queue holds up to 131,072 inquiries, in about 5 MB. A relay that answers nothing now keeps a Stream's lost call open for 130 s, where it was 10 s.

## What is left

Behind one follower, the last of 35,550 proofs now took 3.7 s, and a tester saw 10 s on a loaded machine. Behind two, the last took 10 to 48 s. That is still over the promised 3 s, and is not traced. A client whose relays are f or fewer operators still gets no proof.

## Tests

`TestABusyTradersInquiriesGoAsFastAsTheyAreAnswered`, `TestAnOldIDIsAskedForUnlessItLatelyHadNoAnswer`, `TestAFollowerAsksForStatementsAsSoonAsAnIDHasExpired` and `TestProofsThatComeSlowlyAreAwaitedBehindARelayAndByID`. The last has a twin in each other client.

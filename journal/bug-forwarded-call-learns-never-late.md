# A forwarded call learnt of never 5 s late

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | With `Forward` or relays, 20 of 20 format 1 calls that expired on their way had their proofs up to 7 s after the expiry. |
| Cause | The carrier's statement counted as one refusal, which is too few to end the sending. The client then waited 5 s for a receipt that was probably only late. |
| Fix | Go and TypeScript seek the proof as soon as any node says that the call has expired. Python sends no format 1. The slowest of 20 now took 1.2 s. |
| Test | `TestAForwardedCallSeeksItsProofOnceItsCarrierSaysThatItHasExpired`, and its twin in `sweep.test.js`. |
| Cost | A liar can make a client ask for the proof of an expired call 5 s sooner. |

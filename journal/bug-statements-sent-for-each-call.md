# After a follower's pause, proofs of never came up to 48 s late

**Found by** a model tester. A Go maker with 20 Streams traded through followers, and the first was paused for 6 s. The last proof came 10 s after one follower was ready again, and 28 to 48 s behind two.

**Cause.** A statement names up to 256 IDs, in 8 KiB. A follower passed on f+1 statements for each bundle that ended, and left out repeats only among the fates of one call of `Tell`. Each forwarded bundle has its own. So each statement was sent, read and verified up to 256 times, at each hop.

**Fix.** The desk gathers what each client is owed, and sends each statement once at its next tick.

**Cost.** Up to 50 ms for each hop.

**Test.** `TestAStatementIsNotPassedOnOnceForEachOfItsIDs`.

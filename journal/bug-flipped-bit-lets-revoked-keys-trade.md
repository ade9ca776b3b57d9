# One flipped bit let revoked keys trade

**Found by** a model tester (`flipped-bit-lets-revoked-keys-trade`).

**How it showed.** After one flip in the free list of `grants.db`, the next write replaced a live page. The book placed orders of 15 of 300 revoked keys, and said nothing. A flip in a branch made `Open` take 6 GB in a loop.

**Cause.** bbolt checks only its meta pages. The executor checked each record, but took two sound neighbours as proof that a record was absent.

**Fix.** `checkPages` walks the file before bbolt opens it. Each page may have one use, in the tree or in the free list. And memory now has a hash of each record's name with its checksum, so damage while the venue runs cannot hide a record either. That replaces the filter, the check of neighbours and the reads before each write.

bbolt's own `Check` was no use: it recurses through the same links, on a goroutine whose panic cannot be caught.

**Cost.** Up to 40 bytes of memory for each record, and a second pass over the file at each start. Opening 2 million records took 580 and 700 ns for each, against 180 to 210 before. A new buffer for each page and a map that grew had made that 1,000. A link that is damaged into a loop while the venue runs can still crash it. The next start then names the file. `events.log` has no checksum, since nothing reads it back.

**Test.** `TestNoFlippedBitOfAPagesHeadChangesTheGrants`, `TestDamageToAnOpenShelfHidesNoRecord`, `TestAFlippedBitInAnyFileGivesTheSameResultsOrARefusalByName` and `FuzzAShelfThatOpensHasItsRecords`.

# The rollup showed blocks that were not durable

**Found by** a model tester, on real processes.

**How it showed.** A killed executor fell from block 4 to block 0, and could not replay, since the operators had pruned. Another came back beside one lagging operator, said `Ready`, and denied ten final receipts.

**Cause.** Nothing synced the database, and Pebble keeps the end of its log in the process. Readers also saw a block as soon as it was written. `Ready` needed only one operator's certificate, however old.

**Fix.** The executor writes, and reports its progress to a second goroutine. That one syncs, writes the [mark](bug-rollup-failed-reads.md), and only then moves the head and tells senders. Every read stops at that head. The cursor is synced too, so an executor on a feed of other traffic keeps its place. A start syncs what a kill left. `Ready` also needs the chain to be [current](bug-gateway-false-answers.md).

A sync inside the executor would be simpler. But a block takes three syncs, so by arithmetic a disk that needs 35 ms for one could not keep up with ten blocks a second. Now up to 64 reports share a sync. Only this design was built.

**Tests.** `TestAFailureAtAnyStepAndThenACrashLoseNoShownBlockAndChangeNoHash` fails each read, write and sync of a run in turn, and follows that with a kill or a power cut. Its database is a model of a log, so it trusts Pebble's own sync. `TestAnOutcomeIsToldOnlyOnceItIsDurableAndASyncCoversAllThatWaited` and `TestAnOldCertificateMakesNoGatewayReady` cover the rest.

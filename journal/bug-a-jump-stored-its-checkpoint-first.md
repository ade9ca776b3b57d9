# A jump stored its checkpoint before the blocks that it passed over

**Found by** a model tester, by reading.

**How it showed.** It was not seen in a run. A kill between the two writes would have left the checkpoint, and dropped blocks that the operator had voted for.

**Cause.** The blocks' pages were queued with the page that moves the archive's head, and that one must follow the checkpoint.

**Fix.** They are archived as restoring begins, before the new ledger exists. The checkpoint is queued behind them.

**Test.** `TestAJoinArchivesWhatTheNodeHadSealedBeforeItStoresTheCheckpoint`.

**Cost.** None.

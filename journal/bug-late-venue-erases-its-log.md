# A venue that began with Import erased its log

**Found by** a model tester (`late-venue-erases-its-log`).

**How it showed.** With its snapshot lost, such a venue cut its log to nothing and printed all events again.

**Cause.** Any import cut the log's tail, as a conversion must. A conversion whose old state was still there did the same.

**Fix.** Only a past that has a log cuts it, and only if no executor has run in the folder. Otherwise the folder is refused.

**Cost.** None.

**Test.** `TestAVenueWithAPastKeepsItsLogWhenItsSnapshotIsLost`.

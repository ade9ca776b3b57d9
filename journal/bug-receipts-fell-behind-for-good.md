# After one pause, an operator's receipts fell behind for good

A model tester paused one operator for 3 s at 400,000 calls a second. It joined and said `ready`, but from then on its receipts came ever later, by over 15 s.

The desk matches watches against the feed with one cursor. Outside the recent pages it reads 64 positions at a time, from the disk or as backfill brings them, which is slower than the feed grows. It skipped ahead only after four heartbeats with no progress at all.

It now counts the heartbeats that it spends outside the recent pages, progress or not. After the same four it skips to the newest page, and looks up the watches that it has passed. So receipts trail by about a second at most for this cause, whatever makes the past slow.

Skipping all the way to the head was tried first. It failed `TestAHoleIsReportedAndPassed`, and makes lookups of what one walk of a page in memory gives. Skipping to the oldest recent page would fall out again at once, since that is the next to be dropped.

**Cost.** A skip asks the ledger about every watched ID, as it did before. A watch of a position that backfill has not brought within that second gets `not_held`, and its client asks another node.

The test is `TestReceiptsDoNotWaitBehindAPastThatComesSlowly`. The outside check is `receipts-fall-behind-for-good`.

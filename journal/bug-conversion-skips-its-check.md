# A conversion behind a follower skipped its check

**Found by** a model tester (`conversion-behind-follower-skips-its-check`).

**How it showed.** A folder of 0.6.0 that had ignored `cancel all` was converted unasked, and then made a trade that a replay did not.

**Cause.** One source's `pruned` was taken to mean that nobody could replay.

**Fix.** The book asks for `-keep-results` then. It also asks if the log shows a call on which [the new rules](changing-a-venues-rules.md) may differ. A converted folder begins a history of its own, so it refuses a replay's cursors.

**Cost.** More folders need the flag.

**Test.** `TestABookThatIgnoredOneOfTodaysPayloadsGoesOnOnlyByChoice` and `TestABookThatCancelledAHeldTakerGoesOnOnlyByChoice`.

# One lying upstream made a follower deny receipts

A model tester listed this at 5e0f9c8c, by reading. Heads are unsigned. So a node named with `--via` could withhold the feed and say that it was current, and the follower then said `ready` and `not_found` for receipted calls.

## The fix

Operators certify blocks even on an idle feed, and a liar cannot make certificates. A follower with named upstreams now keeps the best lead that the certified time has had over its stopwatch. It says `behind` once the newest certificate is 2.75 s worse than that, whatever the Heads say. The lead falls by 1 s in 50, so that clocks may drift.

[An earlier fix](bug-n24-stale-followers.md) rejected dating certificates, because that needs a true wall clock. Their pace needs only a stopwatch.

`TestAnUpstreamThatWithholdsTheFeedMakesItDenyNothing` shows it.

## Cost, and what is left

If the agreed time really loses a minute, as when all operators freeze with their clocks, such a follower is behind for 50 minutes or until it restarts. `TestAFollowerIsSoonCurrentAfterTheAgreedTimeLosesAMinute` shows that, as an expected failure.

A follower whose only upstream lies can still be held at a steady distance from its start, or be slowed by 2%. Without a true clock or an honest upstream, that looks the same as an honest network. `TestAFeedThatWasOldFromTheStartIsSeenToBeOld` is the expected failure.

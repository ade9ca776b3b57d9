# A follower that was behind gave an empty selection

A model tester cut a follower off while a reader waited for a selection. It gave an empty answer 5.8 s after the call had its receipt, as if the feed were idle.

It checked that it was in step only before the wait. It now checks before every empty answer, and says `behind`. That has no cost.

The test is `TestAFollowerThatFallsBehindWhileAReaderWaitsSaysSo`. The outside check is `behind-follower-gives-empty-selection`.

# Resending a waiting bundle filled the disk

| | |
|---|---|
| Found by | A model tester of the core. |
| How it showed | One connection resent one bundle whose predecessor never came. The data folder grew by 1,037 MB in 10 s. |
| Cause | Each admitted copy was logged before the pool could tell that it was a repeat. A door charged a repeat for its calls but not its bytes, and took a bundle that was signed anew for a new one, though no account paid for it. |
| Fix | A frame is logged as it is listed, and a body that the log has is not written again. A door knows repeats by their reference, and charges for their bytes. A follower bounds the repeats that it passes on, since its clients share one connection's budget upstream. |
| Test | `TestABundleIsLoggedOnceHoweverOftenItIsSent`, `TestRepeatsGoUpstreamOnlyAtTheirRate` |
| Cost | The replica's goroutine now copies bodies into the log, which the doors' goroutines did. |

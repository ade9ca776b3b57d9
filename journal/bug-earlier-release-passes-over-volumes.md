# An earlier release called the history in volumes lost

| | |
|---|---|
| Found by | A model tester, in [an independent check](independent-check-10.md). |
| How it showed | After going back to 5c5849b, an operator reported all history in volumes as lost. |
| Cause | Volumes did not raise the folder's version. |
| Fix | An operator marks its folder as version 5 before a volume gets its lasting name, and at a start that finds one. 5c5849b then refuses the folder, and 5e0f9c8c still takes it. |
| Tests | `TestAFolderWithVolumesShutsOutTheReleasesThatPassOverThem` fails without the fix. `TestNoVolumeLastsUnlessTheFolderWasMarked` holds the order. |
| Cost | An operator that has fetched history cannot go back to 5c5849b. |
| Left | That release reads no version in a follower's folder. |

**Left.** One start shuts out the releases before 5c5849b, even if it meets no peer: `TestAStartThatMeetsNoPeerLeavesTheFolderToTheEarlierRelease`. A start writes catalogs that those misread, so it must mark the folder first. It could wait for a peer before it opens the folder. But then an operator that is alone would serve no receipts and free no full disk, which is worse.

# One bad sector stopped a node for good

| | |
|---|---|
| Found by | A model tester, by reading. |
| How it showed | A sector that stayed unreadable in the recent log failed every start. In an old file it kept the node from being ready, and the scrub from going on. |
| Cause | Since [passing errors were once stored as damage](bug-n5-read-error-taken-for-damage.md), no failed read counted as damage. |
| Fix | A failed read of the log or a volume is repeated sector by sector. A sector reads as zeros if it fails five times, each just before the disk itself gives another part of that file, and did so at least 10 minutes earlier too. Checksums then make it ordinary damage, which is fetched again. Nothing is written over it. An outage fails the other parts too, and so is still an error. |
| Test | `TestAnySectorThatStaysUnreadableIsMendedLikeDamage`. `TestAReadErrorAtAStartStopsItAndCostsNothing` holds the other side. No real bad sector was tried. |
| Tried and failed | Without those minutes, a model tester halted a network for good: one sector failed during one start at two operators of five, which then counted their disks as stale. See `TestASectorThatFailsForSomeMinutesIsNoDamage`. |
| Also failed | A record that never forgot. The same tester saw that two brief failures, a month apart, would count as one long one. Now each start tries the recorded sectors, and so does any good read of one. Those that the disk gives are forgotten. See `TestASectorThatReadWellBetweenTwoFailuresIsNoDamage`. Two failures with no start, scrub or other read of that sector between them still count as one. |
| Cost | The node is down or not ready for those 10 minutes. A fault that lasts longer and then passes has counted as damage. Each read that meets such a sector waits for six failures. |
| Small files | A file of one sector is compared with other files of the folder, and the whole folder is read this way. An unreadable `synced` is made anew, since a write to part of a bad sector fails. See `TestAStartGetsPastAnUnreadableFileOfOneSector` and `TestAnOperatorStartsThoughItsSmallFilesAreUnreadable`. |
| Several sectors | The read that meets a new one also reads the rest of that file, so all its waits run together. See `TestSectorsThatFailTogetherCostOneWait`. |
| Several files | That read also surveys the other files, smallest first, up to 256 MiB. Those include the small files and the newest of the log, which every start reads. Once any suspect reads well, those of all files are tried again, or a survey would leave stale ones behind. See `TestSectorsOfSeveralFilesCostOneWait` and `TestAFaultThatPassesLeavesNoSuspectInAnotherFile`. |
| Left | A file beyond that can cost its own 10 minutes; reading terabytes to find them all was not tried. `TestASectorOfALargeFileSharesTheWaitOfAnother` is expected to fail. A file with no readable sector [was a bug of its own](bug-a-dead-file-stopped-every-start.md). |

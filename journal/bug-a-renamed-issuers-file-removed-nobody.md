# An issuer that was removed as the manual says stayed in force

| | |
|---|---|
| Found by | A model tester of [the fix for cut files](bug-a-cut-issuers-file-shut-holders-out.md), on five real operators. No release has it. |
| How it showed | The last issuer was left out of a new file, which was renamed into place. It stayed in force if the operators were restarted at once, or if two renames came within a second. 0.7.0 removed it both times. With a stolen key, the thief would have kept that issuer's total. |
| Cause | A rename was told by the inode alone, and only in memory. A start forgot it, and a second rename can get the first file's inode back. |
| Fix | A file is known by its inode and its time of birth, and the note keeps both. Only the very file that was last read can count as cut. |
| Test | `TestAnIssuerThatARenamedFileLeavesOutIsRemoved` fails without the fix. `TestTheLastIssuersStandThroughARestartAndAHalfWrittenFile` now moves its file away and back, where it deleted it, so that its cut is in place. |
| Rejected | Taking a new file for cut too. A removal is done in the same way at all operators, and so fails at all. A cut does harm only if it hits half of them. |
| Cost | A file that is deleted, written anew and cut counts, as in 0.7.0. |
| Left | A file system that keeps no time of birth can still mistake two quick renames for none. That is logged, with the remedy. |

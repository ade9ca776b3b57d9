# Backups of the ceremony's folder began a second history

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | Five operators backed up their folders before the first start, and were all rebuilt from them. One genesis verified two receipts for position 0. |
| Cause | [The marker](first-block.md) said only which key was new, so a copy said it as well as the original. |
| Fix | A marker names its own inode, its time of birth and the machine's boot. No copy has the first two, and an image of the disk starts under another boot. A marker with other hard links is spoilt before it is removed. `--mark-new-key` refuses an operator whose notes show that it has run. |
| Test | `TestOnlyItsOwnMarkerCallsAKeyNew` |
| Cost | One who copies the key or reboots before the first start must run `start --mark-new-key`. The status and the log say so. |
| Not chosen | An expiry leaves a window, and needs a figure. With no marker from `keygen`, every trial network would need the extra step. |
| The original | A model tester ran the keys from marked copies, lost those, and started from the ceremony's own folders, whose markers were never spent. Now a marker names its path too, and `--mark-new-key` first removes the original that a copy names, or that lies in the working folder. If it may not, it refuses. See `TestAKeyThatIsMarkedInACopyIsNotNewInItsOriginalFolder`. |

## What has no cure

Marking is a person's word, and nothing can check it. Take one network that has never run, and another that ran and then lost every disk and note. Their files and peers are the same, and a first start may come at any time. Whatever step begins the first also begins the second.
So all n operators can begin a second history by marking their keys again, by hand or in a script. The same goes for an original on another machine that has not rebooted, which no start can reach, and for a file system that is rolled back with no reboot.
One operator that does none of this stops them all. `TestAKeyThatHasRunCannotBeMarkedAgainAfterARestore` is expected to fail.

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
| What is left | A person's word is still taken. A script that marks every key at each start defeats the guard. So does a hand-made empty marker that is copied without its times, or a file system that is rolled back with no reboot. So does a start from the ceremony's own folder, before a reboot, after a copy of the key has run: nothing there shows that. Each takes all n operators. |

# A file with no readable sector stopped every start

| | |
|---|---|
| Found by | A model tester of [the fix for bad sectors](bug-one-bad-sector-stops-a-node.md). |
| How it showed | With the first, middle and last sectors of one file unreadable, the node never started again. |
| Cause | Only those three could show that the disk still worked. And over 512 bad sectors in one read counted as a failing disk. |
| Fix | If all three fail five times, each just before the disk reads another file, the file is dead. They stand for all its sectors in the record of suspects. After the usual 10 minutes, whatever it does not give reads as zeros, and is fetched again. This replaces the special case for files of one sector. |
| Tests | `TestAFileWithNoReadableSectorCountsAsDamagedInTheEnd` fails without the fix, for the oldest and the newest file of the log. `TestAnOutageOfTheWholeDiskIsNeverDamage` holds the other side. No real bad disk was tried. |
| Cost | One file that a network volume withholds for over 10 minutes, while it serves others, now counts as damaged. After 512 failures a read zeroes the rest untried, since each can take seconds. |

# Positions that 87afc58 forgot after a read error came back only from peers

| | |
|---|---|
| Found by | A model tester of disks, as part of [the read errors](bug-n5-read-error-taken-for-damage.md). |
| How it showed | Its catalog listed no table, though the pieces were on the disk. Had every operator done so, they stayed lost. |
| Cause | A start trusted the catalog. |
| Fix | The first start on a catalog of version 1 that leaves holes searches the log between its tables, and indexes what verifies. |
| Test | `TestPositionsThatAnEarlierReleaseForgotAreFoundOnTheDisk` |
| Cost | That start hashes all that was forgotten; not measured. A folder whose catalog 9cd0952 has rewritten is not searched. |
| Tried and failed | Nothing. |

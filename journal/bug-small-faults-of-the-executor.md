# Six small faults of the executor and the book

**Found by** model testers and a model reviewer.

**How it showed.** Each stands alone.

1. A frozen region could be unmapped while a slice of it was read.
2. `-keep-mib 24` kept 28 MiB.
3. The book refused a genesis in UTF-16.
4. If its addresses were refused, it said only "cannot allocate memory".
5. A `Saved` that called `Read` could deadlock with a forced snapshot.
6. One slow snapshot put off the next by 20 times as long.

**Cause.** A slice does not keep its region alive. Old parts went only before a new one began, and one write of the log could be 16 MiB. The book read the file itself. Execution waited for `Saved` with the tables locked.

**Fix.** The region writes itself, and stays alive meanwhile. Parts are pruned after each write, and the log is cut into parts at line ends. The book reads its genesis as the command line does. The error names the size and the settings. `Saved` runs after the snapshot is done, in order. The rest follows the shorter of the last two snapshots.

**Cost.** Under 32 MiB, the owners' events may keep up to a block less than was asked.

**Test.** `TestARegionStaysMappedWhileItIsWritten`, `TestNoFileKeepsOverAnEighthMore`, `TestTheBookReadsAGenesisInUTF16AndNamesRefusedAddresses`, `TestSavedMayReadTheTables` and `TestOneSlowSnapshotPutsOffNoOther`.

# A stalled disk or a join took an operator past its memory

**Found by** a model tester, on real operators with `memory` at 512 MiB.

## A stalled disk

**How it showed.** One operator's syncs stalled for 30 s while the others ordered 16 MB/s. It took about 1,200 MiB.

**Cause.** It went on taking every lane's segments. Their records waited in the log's buffers, whose only bound was 1 GiB, and their bodies waited for the same sync.

**Fix.** While over a sixteenth of `memory` waits for the disk, it takes no segment, asks for none, and logs nothing ahead. Afterwards it fetches what it missed, or joins.

It then took 464 MiB, in one run.

**Cost.** A long stall under load now ends in a join.

**Test.** `TestAStalledDiskIsGivenNoMoreUntilItHasSynced`.

## A join

**How it showed.** An operator came back at 250,000 calls a second, while one trader's lifetimes of 29 s stretched the checkpoint's window. It took about 800 MiB.

**Cause.** A join kept 88 bytes for each position of that window.

**Fix.** It keeps only the first call of each bundle (`internal/store/catchup/run.go`).

**Cost.** Each other call's ID is hashed once more.

**Test.** `TestAJoinKeepsOneEntryOfEachBundleAndGivesBackAll`.

**Single calls.** They and format 1 still cost 88 bytes each, so 30 s of 150,000 a second took 400 MB. Past 11 MiB the window now waits in scratch files with no name (`spill.go`), under a checksum. That costs one write and one read of the window. The test is `TestAJoinsMemoryDoesNotGrowWithAWindowOfSingleCalls`.

**A disk that cannot take it.** At first the window then stayed in memory, with no bound, as a model reviewer saw. Now the operator stops and says why, as for any other write that fails. Waiting for room would have hidden the fault in a join that never ends. The cost is that so long a window needs 256 MiB free. The test is `TestAJoinWhoseWindowTheDiskCannotTakeStopsTheNode`.

## The blocks after a join

**How it showed.** The same case still took up to 660 MiB at times. In heap profiles, the live heap went from 129 to 373 MB within two seconds of the join.

**Cause.** Consensus kept the 255 oldest waiting certificates and the newest one. After a long join, the 5 s of blocks above the checkpoint thus shared one certificate. All stayed in memory until the last was sealed, and were then copied into one page and hashed again.

| Fix | Test |
|---|---|
| Consensus also keeps the newest certificates, as many as the blocks that peers keep. | `TestALongJoinKeepsTheCertificatesThatFollowItsCheckpoint` |
| A node that was cut off never saw them. So blocks under one certificate become a page each, which share the sealed entries and hashes. | `TestBlocksUnderOneCertificateAreArchivedWithoutACopy` |
| If such blocks would fill a quarter of `memory`, the node takes a later checkpoint. It goes on ordering until a peer offers one, since the network may need its vote. | `TestANodeJoinsRatherThanHoldTooMuchThatLacksACertificate` |

The live heap then stayed at about 200 MB.

**Cost.** About 1,000 more certificates in memory during a join. The log has the shared certificate once for each such block.

## A join that had to start again

**How it showed.** In two runs of five, the operator stayed within its memory but was not back in 30 s.

**Cause.** Rebuilding the ledger hashed the ID of every call in the window, though nearly all had expired. That took 4 s, which left the checkpoint too old, and a second join fetched the whole window again.

**Fix.** A join gives the ledger only the first and last call of an expired bundle.

**Tests.** `TestAJoinKeepsOneEntryOfEachBundleAndGivesBackAll` and `TestAWindowMayLackOnlyTheInnerCallsOfAnExpiredBundle`.

**Left then.** A second join, for any other cause, [fetched the whole window again](bug-a-second-join-fetched-the-window-again.md). Here that took 12 s.

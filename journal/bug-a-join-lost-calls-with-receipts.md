# A join after a crash lost calls that had receipts

**Found by** a model tester, on real operators of 0.7.0. Release 0.6.0 passed the same check.

**How it showed.** At 25,000 calls a second, four of five operators were killed just after the fifth had published a checkpoint. They restarted on their own disks. The fifth then lost its disk, and 500 to 1,000 positions with receipts were gone at all five.

**Cause.** A restart goes back to its last stored checkpoint. That was over 2 s behind the head, so each joined, and left the blocks in its log unordered to save time. It then jumped over blocks that it had signed commits for. Their bodies were still in its log, but nothing could find them.
An [earlier fix](bug-join-dropped-sealed-blocks.md) archived the blocks that were sealed in memory. After a restart there are none.

**Fix.** An operator orders all that it may have committed to, and archives it, before it restores a checkpoint. [The design](a-vote-is-a-promise-to-keep.md) has the cases.

**Tests.** Each fails on 0.7.0's join.

| Test | Case |
|---|---|
| `TestOperatorsThatCrashAfterACheckpointKeepWhatTheyCommittedTo` | The tester's, with a holder that withholds bodies |
| `TestAnOperatorThatCrashesSoonAfterAJoinKeepsWhatItCommittedTo` | Its window has a hole, so it cannot order from its log |
| `TestAnOperatorThatIsLongAwayKeepsTheBlocksWhoseCertificatesItNeverSaw` | It has the blocks, and nobody sends their certificates any more |

**Cost.** A start orders the blocks since its last checkpoint even if it is about to join. That runs beside the fetch. No format or agreed rule changed.

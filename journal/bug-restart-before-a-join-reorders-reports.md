# A lane's restart before a join reordered its reports

| | |
|---|---|
| Found by | A model developer, in one of 6,862 fresh simulator seeds. It also shows at 32aa2b52. It was not tried on real processes. |
| How it showed | Seed 77400715 **breaks promise 3**. All four honest operators had listed bundle A before bundle B, yet B took an earlier batch. |
| The trace | Operator 4 joined from a checkpoint, listed A at 7.04 s, and stopped on a full disk while there was no quorum. At 13.65 s it restarted its lane without A. It listed B at 13.69 s, joined again at 13.96 s, and only then listed A. With the liar, the final reports have two dissenters of five, so the order followed its rule. |
| Cause | A restart of the lane asked the gate again for each bundle. But a start takes the ledger back to a checkpoint, or to nothing just after a join, and it then does not know that A's predecessor is decided. So A was held, and B was not. It needs no join: any start before the ledger has run its blocks again will do. |
| Fix | A new chain copies the old one, less what is final or dead, and asks nothing else. The old chain found each bundle in turn, and that stays true. |
| Cost | None. A report that was out of turn in the old chain is skipped once more. |

## The same kind

Reading each step of a restart showed two more ways to reverse a pair. A test confirmed each.

- **A crash in the middle of a restart.** The next start found the rest by their stamps, as those past the last frontier. But stamps that the watermark has passed move up, so it missed all of those, and later calls went first. It now takes what follows the last report in the chain before, through any number of such crashes.
- **A call that waited at the desk** was listed ahead of a repeat in its frame, and so took an old stamp, before all that the lane had listed since.

A stale disk still lists nothing again. It counts as a fault.

## Tests

`listing_relist_order_test.go` in `internal/replica` has one test for each of the three, and each fails without the fix. They replace a test of the seed, which could not fail.

The simulator saw this only when a liar used it too. Its judge now demands of every honest lane that the reports which count keep the order in which it first listed them.

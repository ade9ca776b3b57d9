# A lane's restart before a join reordered its reports (open)

| | |
|---|---|
| Found by | A model developer, in one of 6,862 fresh simulator seeds. It also shows at 32aa2b52. It was not tried on real processes. |
| How it showed | Seed 77400715 **breaks promise 3**. All four honest operators had listed bundle A before bundle B, yet B took an earlier batch. |
| The trace | Operator 4 joined from a checkpoint, listed A at 7.04 s, and stopped on a full disk while there was no quorum. At 13.65 s it restarted its lane without A. It listed B at 13.69 s, joined again at 13.96 s, and only then listed A. With the liar, the final reports have two dissenters of five, so the order followed its rule. |
| Cause, by reading | The start fell back to a state from before the join, in which A's predecessor is unknown, so A could not be listed again. [Every start now restarts its lane](bug-an-honest-operator-signs-twice.md), so this may be new since 5e0f9c8c. |
| To try | List a bundle again without asking for its turn, since the old chain had already found it in turn. |
| Test | `TestALaneThatRestartsBeforeAJoinKeepsItsReportsInOrder`, which is expected to fail. |

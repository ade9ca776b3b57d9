# A client could swell the log of an operator that was behind

| | |
|---|---|
| Found by | A model tester, by reading. |
| How it showed | Such an operator logs what it refuses, since other lanes will probably list it. In a test, junk took seven times the room of what lanes listed. |
| Cause | Each listed unit earned 4 KiB of such logging, whatever its size. |
| Fix | Refused frames now earn the bytes that lanes list. The first fix gave twice that, and moved the test's limit to match. One entry of each segment stands for the rest. |
| Later | A model reviewer saw that a liar knows which entry is sampled, and can put a large one there. An entry now counts for the mean of the median lane's samples. |
| Test | `TestJunkThatIsLoggedAheadAtMostDoublesWhatLanesList`, `TestALiarCannotChooseWhatItsEntriesEarn` |
| Cost | If clients offer more than the network lists, an operator that is behind logs less of it ahead. That was not measured. |

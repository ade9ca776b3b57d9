# Readers of a retired epoch hung on a slow line, and at an archive with a gap

A model tester found both in all three clients, by replaying beside clients of 0.7.0. Both came with [the path to the seam](bug-retired-keys-online.md), and need a client that knows the handover.

| Case | 0.7.0 | With the path | Cause | Now |
|---|---|---|---|---|
| 128 kbit/s, payloads of 4,000 bytes | A page within 42 s | None in 75 s | The path shares the line with the pages, and had a fixed 5 s. | It has 5 s and one trial. A late path lengthens the trial, as a late page does. |
| An archive whose gap covers the seam | All before the gap, then `pruned` | Nothing, and no error | The reader took the node's `pruned` for a passing failure. | The node counts as having pruned the position, and the error names the path. |

**Cost.** A liar can hold a reader for one trial longer.

**Left.** That archive's earlier positions of the epoch stay unproven, since nothing that it holds links them to the seam. A reader whose genesis file ends before that handover still gets them, on the retired keys' word. A lookup keeps its fixed limit.

**Tests.** `TestAReaderOnASlowLineWaitsLongerForThePathToTheSeam`, `TestAGapOnThePathToTheSeamEndsAReaderAndIsNamed`, and their twins in TypeScript's `committee.test.js` and Python's `test_seam.py`.

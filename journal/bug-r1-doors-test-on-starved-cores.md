# The test of hung doors on starved cores

- **Found by** CI, where `doors.test.js` once failed on the order of a client's calls. [Two causes were mended](own-order.md#operators-that-changed-the-order), and their author expected more on starved cores.
- **What we ran.** 113 runs of its two cases in Node, with every copy and refusal traced: on one core with up to 40 busy loops, on four with up to 75, with only the operators starved, and with operators and doors paused for up to 4.5 s. 65 were before the client was changed.
- **How it showed.** **No run had two positions out of order**, and no door refused a call as `busy` or `behind`. 11 failed in other ways, all with 6 busy loops a core and pauses, or 16 and more.

| Runs | Failure | Cause | Fix |
|---|---|---|---|
| 2 | `behind: not sent` | The client kept only 2 s of calls. | [It keeps all](bug-r3-backlog-dropped.md). |
| 5 | Ended as overtaken, though ordered in its turn | A new rule gave up too soon. | [It waits](bug-w1-resent-out-of-turn.md). |
| 4 | `no_receipt` or `expired` | A call outlived its 10 s. In the two that were traced, the answer was true: one took 7 s to sign, and one client stayed at hung doors, since it counts silence in turns of its event loop. | None. |

- **Tests.** Those of the two entries. `doors.test.js` is unchanged.
- **What stays.** A door that refuses one call and admits the next can still swap them, so the test can fail wherever doors shed load. The client now marks such a receipt.
- **Cost.** None of its own.

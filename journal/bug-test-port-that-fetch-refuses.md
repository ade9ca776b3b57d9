# A test network could get a port that Node refuses

| | |
|---|---|
| Found by | A model fixer, on a loaded machine. |
| How it showed | `doors.test.js` failed in 2 runs of 74 with "fetch failed", on its first call to an operator. The cause was not printed. |
| Cause | **Not established.** Looking for it showed one way: free ports were drawn from 10000 up, and `fetch` refuses 10080. That alone is too rare to explain two failures, unless other processes held most of the range. |
| Fix | Ports are drawn from 10100 up, and the test prints the cause. |
| Test | None. 211 further starts did not show it. |
| Cost | None. |
| Tried and failed | Nothing. |

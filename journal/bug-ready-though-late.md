# A node was ready with a feed over 2 s late

| | |
|---|---|
| Found by | A model tester of records, against the promises of 87afc58. |
| How it showed | That release stopped serving and admitting at 2 s of lag. The rework did both at 2.5 s, though the API's description still said 2 s. |
| Cause | One limit served both. |
| Fix | Health, Heads and lookups go by 2 s again. **Admission still shuts at 2.5 s.** |
| Test | `TestANodeIsNotReadyOnceItsFeedIsTwoSecondsLate` |
| Cost | A node is not ready for up to 0.5 s longer at each end of a stall. |
| Tried and failed | Shutting at 2 s. The pause of 1.5 s that a change of leader may take then cost 3% to 8% of the next 16 s of traffic in `TestAPauseAtThePeakRefusesNothing`, and split the operators over up to 3,300 transactions. The release also promised that such a pause starts no shedding. |

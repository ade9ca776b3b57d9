# The test of released data could fail by chance

| | |
|---|---|
| Found by | A model, when it added the data of c82f203. |
| How it showed | `TestReleasedDataOpensWhole` said that nothing in flight had been ordered, in half of its runs on that data. The feed held every old transaction each time. On older data the count that it relied on ranged from 2 to 6. |
| Cause | It knew a transaction in flight by an entry's time after the restart. But the first new block may be made of stored segments alone, and then has an old time. |
| Fix | It now demands an old transaction beyond the positions that the stored blocks give. That number is the least that ever had an old time, in 6 to 24 runs on each folder. |
| Test | The same test. |
| Cost | None. |
| Tried and failed | Making the data again, four times: each had the same race. |

# A transaction that was read in time expired on its way to the core

| | |
|---|---|
| Found by | The witness's `bounded-time`, with seed 3692016680 on too few cores. A model traced it. |
| How it showed | Transactions with little time to live (36 to 97 ms in the three that were worked out) were read in time by f+1 doors. They got no position, and were refused as `expired` only 1 to 2 s later. |
| Cause | The lane stamps a frame by its reading, and takes off the time from door to core. The desk's test of the expiry did not, so it turned away what the lane was still waiting for. `expired` must wait for a checkpoint, so the client heard nothing meanwhile. No lane lists the one such transaction that was looked for in the reports. |
| Fix | The desk takes that time off too. If the lane has passed the expiry by then, the answer is `busy`, at once. |
| Test | `TestWhatADoorReadInTimeIsListedOrRefusedAtOnce` |
| Cost | One more lock for each batch. Not measured. |

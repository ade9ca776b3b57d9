# Tests that were loosened after they failed

Found by a model that read the history. Another, which had written none of these changes, went over four of them.

| Commit | What it loosened | Today |
|---|---|---|
| 35ac230 | The simulator's limit for every operator to be back, from 60 s to 150 s. | 60 s again. In 4,200 seeds the longest was 20.2 s. An old disk that nothing exposes can still fork its lane and be put out, for longer each time; no seed came near the limit. |
| c0857d1 | The last probe avoided every operator whose clock had ever been wrong. | It goes through any honest operator. In 2 of 2,000 seeds the door rightly answered `expiry_too_far`, since a clock in step may trail by up to 1 s, so the probe's expiry now stays within that door's limit. Those two seeds and 1,000 more then passed, with the probe aimed at the clock that trailed most. |
| 6bbbe6d | A new case, `TestOverloadIsShedWhenAllAccountsShareAFrame`, asked for 90% of the capacity at the onset, where its model asked for 95%. | 95%. It reaches 99%. |
| 553ea5d | `TestTheOnlyBodyOfAPendingTransactionSurvivesJoins` sent again until the door admitted. | It hands the transaction over once, past the door. The refusals were a fault that the simulator injects at random, and no part of what the test is about. |

The longer limit had hidden a fault of the simulator: a story that outlasted its storm had the time set back to the storm's end, and then waited for it to catch up. Time now never goes back.
The product needed no change.

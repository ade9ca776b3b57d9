# Tests failed by chance

**Found by** CI, and by running the tests on starved processors.

| Test | Cause | Change |
|---|---|---|
| TypeScript: a repeat gets the same position | It got `busy` 37 ms after the test before it had sent 4,400 calls to the same operators. They may refuse for 3 s. | Each test that may overload its operators replaces them afterwards. |
| `TestAnOperatorWakesAfterAStandInUsedItsKey` | It waited for one line of the log. A process that joins past the stand-in's blocks finds out from its peers, and logs another. | Either line counts, if it comes after the waking. |
| `TestAChainOfFreshKeysThatHasWonGainsNothing` | Lots go by IDs, IDs hold the time, and the rig's clock began at the real time. So every test on that rig drew new lots in each run. | The rig's clock begins at a fixed time. |
| `TestNoBundleIsTakenBeforeTheSeam` | Its operators fell behind, so `rules submit` gave that as its reason. The package ran 23 networks at once. | It runs one network for each four cores, and the test asks again while operators are behind. |
| `TestAnOperatorWhoseFolderIsDeletedStops` | Only a sync named the cause. If retention noticed first, the operator stopped with a bare "no such file". | An operator that stops for a missing file says that it was deleted, replaced or unmounted. |
| `TestClientsAndAFollowerLeaveAFailedDoorInOrder/paused` | Leaving a hung door takes 1.05 s. On loopback the format 1 window closes after 1.1 to 1.66 s, and soonest for a new client. On starved processors a call ended as not sent in one run of twelve. | It trades with no window, which is **looser**. Two tests of the window keep that demand in virtual time, and the one with a new client is expected to fail. |

**What failed.** The first and third could not be made to fail again. A second network beside the shared one starved both on few cores. Two cures for the window each broke its tests of stalls: not counting the wait while the source is silent, and closing a horizon later.

**Not traced.** `tidewater localnet` once ended before it was ready in a Python test, which kept none of its output. Outside checks were running, and they take ports without claiming them. It did not recur in 483 starts, and the test now prints that output.

`TestTrapAConnectionThatIsOnlyWrittenToNoticesUnacknowledgedWrites` took 16 calls for 16 writes to each node. A call that has its receipt before a link's turn is not written to that link, so the client rightly sent no probe. With 80 copies on two cores it failed 3% of runs. A first guess, that two calls shared a write, changed nothing. It now counts the writes that the node has read, and waits for the connection and the silence that it assumed.

# Under faults, very many transactions share a batch

| | |
|---|---|
| Found by | The [independent check](independent-check-3.md#2-most-positions-were-in-one-batch), by a model. |
| How it showed | Up to 262,000 transactions shared a batch on one machine, and 20 million on real ones. Promise 3 says nothing within a batch. |
| Cause | From reading: a batch closes only when nothing is owed, and while the valve is open every output makes owed all that f+1 lanes list. Under steady load something always is, so one batch lasts for as long as cycles keep the valve open. |
| Fix | **None.** Positions are final in an open batch, and promises 6 and 7 hold within it. |
| Test | `TestABatchEndsThoughCyclesGoOn`, expected to fail: 20 s of cycles make one batch of 19,887. `TestEndlessChainOfCyclesStreamsInFlatMemory` shows that positions still come. None shows the valve, or a fault, as the cause. |
| Cost | None. |
| Tried and failed | Nothing was built. To close a batch while a blocker is pending would break promise 3, and to find the true blockers is the work that the valve is there to bound. |

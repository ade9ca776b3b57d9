# Under `ulimit -v`, operators died of their next thread

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | With 4,000,000 KiB and 20,000 tx/s, two of five aborted within 40 s, with "pthread_create failed". |
| Cause | The heap reserved half of the limit at once. The runtime and the C library's arena for each thread took the rest. |
| Fix | Those are subtracted before the half is taken. A node that is left too little refuses to start, and says why. |
| Test | `TestAnOperatorLeavesAddressesForItsThreads` |
| Cost | An operator under such a limit has about 1.5 GiB less, and admits less. |
| Tried and failed | Nothing. |

# A disk with many mended spots slowed every start

| | |
|---|---|
| Found by | A model tester. 5e0f9c8c has it too. |
| How it showed | After 500 bad spots in a 6 MB log had been mended, each start opened no port for 35 to 43 s. |
| Cause | A start reads the reports round all recorded damage. Each run of the operator's own blocks between two fetched ones was read from the last checkpoint that the index notes, so the cost grew with the square of the spots. Exports paid it too. |
| Fix | One pass over the log reads all the runs that share a checkpoint, and takes the fetched blocks in their turn. |
| Test | `TestALogWithManyMendedSpotsIsReadOnce` |

# An operator that was cut off never logged that it was not ready

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | Through a split of 60 s and a one-way cut of 68 s it failed its health calls, and logged only lines about its peers. |
| Cause | The log went by the replica's status. The health calls go by the desk's, which adds the feed's lag, and a replica that hears nothing has no complaint of its own. |
| Fix | The log goes by the desk too. |
| Test | `TestAnOperatorThatIsCutOffLogsThatItIsNotReady` |
| Cost | Two more lines each time that the feed is late. |
| Tried and failed | Nothing. |

# The gate evicted what the order needed

| | |
|---|---|
| Found by | A model reviewer, by reading. |
| How it showed | In a unit test with a full gate, a chain that f+1 lanes listed was not listed when its first bundle came. It waited for the sweep, which is off past a lag of 2 s. |
| Cause | What f+1 lanes list was one owner among the others. |
| Fix | It is neither counted nor evicted. An honest lane lists it, so that lane's room bounds it, and the ledger keeps it anyway. |
| Test | `TestTheGateNeverEvictsWhatTheOrderNeeds` |
| Cost | None that shows. |

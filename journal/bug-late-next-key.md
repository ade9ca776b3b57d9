# A key that came after the change of committee was never taken

| | |
|---|---|
| Found by | A model tester of the operators' tools. |
| How it showed | Two of five put their next keys in place a second after a forced change. They stayed out, and the network halted, until they were restarted. |
| Cause | The replica looked for its key once for each committee. |
| Fix | The node tells it when the key is there. It then asks its peers what that key has signed, as at a start, and restarts its lane. |
| Test | `TestKeysThatComeAfterTheSeamAreTakenWithNoRestart` |
| Cost | None. |
| Tried and failed | Nothing. |

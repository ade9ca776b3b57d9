# An operator that slept while its peers moved and rotated never returned

| | |
|---|---|
| Found by | A model tester of the operators' tools, as a lead from reading. |
| How it showed | In a test of the mesh: the sleeper knew no address that was still in use, and refused the new keys of those who called it. |
| Cause | Only the caller learned from an exchange of handovers. |
| Fix | Both ends learn. |
| Test | `TestAnOperatorThatSleptWhileItsPeersMovedAndRotatedIsCalledBack`, `TestEachEndLearnsWhatItLacks` |
| Cost | One more round trip in that exchange, and a stranger's call can cost the check of one false certificate. Not measured. |
| Tried and failed | Nothing. |

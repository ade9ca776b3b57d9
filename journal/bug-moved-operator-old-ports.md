# An operator that had moved came back on its old ports

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | A change of committee gave it new ports and no new key. Started later on an empty disk or an old copy, it voted and its admin port said ready, but no client could reach it until another restart. |
| Cause | A start listens where the handovers that it has say. They were kept beside the key only when the key changed. |
| Fix | Every handover is kept there. A node that learns of its move while it runs logs that it needs a restart. |
| Test | `TestAnOperatorThatMovedComesBackAtItsNewAddressesOnAnEmptyDisk` |
| Cost | One small file beside the key. |
| Tried and failed | Nothing. Ending the process at a move was not chosen: its old address is what tells clients where to go. So a key and a genesis file that are restored from before the move still need `committee fetch`, or that restart. |

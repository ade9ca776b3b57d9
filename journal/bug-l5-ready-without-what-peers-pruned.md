# An operator that was to keep everything was ready without what its peers had pruned

| | |
|---|---|
| Found by | A model tester, in an earlier round. |
| How it showed | `ready` and `lost_positions 0`, with `retain = all`. |
| Cause | What f+1 peers had pruned was excused whatever the setting. |
| Fix | Fixed before these bugs were taken up: such positions are lost to it. |
| Test | `TestWhatPeersPrunedIsLostToAnOperatorThatKeepsAll` |
| Cost | It stays not ready until it is given a `retain`. |
| Tried and failed | Nothing. |

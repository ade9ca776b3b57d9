# Two checks passed doors that traders could not use

A model tester found both by reading, and tests then showed them.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| `committee submit` let more than f operators move behind proxies that pass no WebSocket. No trader would then get a fair position. | It asked each new address only for its status. | It also opens a stream there, as `status` does. | `TestAChangeIsCheckedForSeatsThatMoveAndHistoryThatLeaves` |
| `TidewaterNoDoor` stayed silent while only reserved doors were up. | `tidewater_doors` counted those. | It counts the doors that are open to all. | `TestADoorIsAddedReservedAndRevokedWithNoRestart` |

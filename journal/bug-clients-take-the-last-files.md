# Under a small limit, idle clients took an operator's last files

| | |
|---|---|
| Found by | A model tester of the operators' tools. |
| How it showed | At `ulimit -n 64` no peer or admin connection was accepted until the clients left. |
| Cause | Clients did keep to three quarters. But the node needs three files for each peer and up to 64 for its log, which at 21 operators is over a quarter of 512. |
| Fix | Clients get only what is left after those, down to a quarter of the files. |
| Test | `TestASmallLimitOnFilesGoesToTheNodeFirst` |
| Cost | Fewer clients under a limit of 504 files at 5 operators, or 888 at 21. |
| Tried and failed | Nothing. |

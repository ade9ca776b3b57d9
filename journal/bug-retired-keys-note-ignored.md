# The note beside the key was ignored just after a rotation

| | |
|---|---|
| Found by | A model that fixed changes of committee, by reading. |
| How it showed | In a test of one replica: killed within a second of its rotation and started on an empty disk, it passed for a newcomer. |
| Cause | `operator.key.signed` still held a header of the retired key, and those were dismissed, as they must be when a peer sends them. |
| Fix | The operator's own note counts under any of its seat's keys. |
| Test | `TestTheRetiredKeysLastHeaderExposesAnEmptyDisk` |
| Cost | A newcomer that takes over a leaver's key folder starts as a stale disk does. |
| Tried and failed | Nothing. |

# A read error that passed was written down as damage

| | |
|---|---|
| Found by | A model tester of disks, with `strace` failing reads. |
| How it showed | After one start with failing reads, an operator forgot its archive, or next loaded its whole log into memory. At two operators it halted the network for good. |
| Cause | The log took `EIO` for damage, and three more places dropped a read's error. The start then stored what it had concluded: empty marks, an empty catalog, a stale disk. |
| Fix | Only bytes that are absent or fail their checksum are damage. Any other error ends a start. In a running node it fails the request, and the operator is not ready until the same read succeeds. |
| Test | `TestAReadErrorAtAStartStopsItAndCostsNothing`, `TestAReadErrorMakesNoHoleAndIsKnownUntilItPasses` |
| Cost | A sector that stays unreadable is no longer mended unaided: the operator replaces or copies the disk. No cost in speed is expected, and none was measured. |
| Tried and failed | Removing the two tests for `EIO` was not enough. Failing each read in turn showed one more that was dropped, where a scan finds its first record. |

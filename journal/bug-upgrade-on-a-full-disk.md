# An upgrade could not start on a wholly full disk

| | |
|---|---|
| Found by | A model developer of storage, from reading. |
| How it showed | The start stopped for lack of space before retention could free any. |
| Cause | The `owner` file’s new version was written to a new file. |
| Fix | If that fails for lack of space, the version is changed in place. |
| Test | `TestAnUpgradeClaimsAFullDisk` |
| Cost | The file then lacks its remark. The earlier release still refuses it. |
| Tried and failed | Nothing. |

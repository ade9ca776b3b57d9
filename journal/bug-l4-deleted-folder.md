# An operator whose folder was deleted went on signing

| | |
|---|---|
| Found by | An outside check of release 87afc58, `data-folder-deleted`. |
| How it showed | It stayed `ready`, and kept its promises only in files that no restart could find. |
| Cause | Writes and syncs of an open file succeed after its name is gone. |
| Fix | The log syncs nothing to a folder that has been taken away, and the node stops with an error. That came with the rework of storage; the check now sees it stop in 0.1 s. |
| Test | `TestNothingIsSyncedToAFolderThatWasTakenAway`, `TestAnOperatorWhoseFolderIsDeletedStops` |
| Cost | Not measured. |

# The guards of the disk were off in a container, and with a read-only key

| | |
|---|---|
| Found by | Two model testers, with mount namespaces. The read-only key was found by reading. |
| How it showed | Two containers of five started before their volumes, and rejoined on the bare mount points. That made the real disks stale, and halted the network. With a read-only key, an operator warned once and ran with no notes. |
| Cause | The note held the folder's mount point, and in a container the folder always is one. A failed write of a note was only a warning. |
| Fix | A second note holds the folder's path within its own file system, which the table of mounts shows through any bind mount. A new disk in the old one's stead keeps that path, and the bare mount point has another. An operator that cannot write its notes stops, and `notes_dir` gives them a folder apart from the key. |
| Test | `TestAContainerSeesThatTheHostsVolumeIsNotMounted`, `TestAnOperatorNeedsAFolderForItsNotes`, `TestANoteThatCannotBeWrittenStopsTheOperator` |
| Cost | An operator with a read-only key, or with its key inside `data_dir`, must set `notes_dir`. One that binds another host folder must delete the note once. |
| Tried and failed | The first fix added lines to the old note, which turned the guard off for one who went back a release. It also ignored the old notes once `notes_dir` was set, and let two operators overwrite each other's there. A model tester found all three. |
| The same path on both disks | A model tester found that this hid the change. The note now also says if the folder was on another disk than the note, and a start refuses one that no longer is. A second tester found that this refused notes that had moved, so it was limited to a folder that is a mount point. A third found that this missed a folder below the container's mount point. It now applies to any folder off the root's disk (`TestAContainerSeesAnUnmountedVolumeAboveItsDataFolder`). One who moves the notes onto such a disk must delete the note once. |
| Not chosen | Refusing every empty folder until a person marks it would end the unaided refill of a lost disk. A device's number can change at a reboot, and would refuse a sound disk. |
| What is left | With the notes on a third disk, the change still goes unseen if the path on the volume ends with the path beneath. Paths cannot tell that from a new disk mounted further down. If it is longer, the real volume is then refused until the note is deleted. The note of the last report trails by a second. An upgrade on a full disk writes the second note only at the start after. Nothing can tell that `notes_dir` is itself thrown away with the container. |

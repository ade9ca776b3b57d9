# After a new disk, a bucket's lost oldest object passed for pruned

| | |
|---|---|
| Found by | A model tester of operators' tools, first in a run of random faults against SeaweedFS. |
| How it showed | A bucket lost its oldest object while its operator's disk was replaced. The operator answered `pruned` for positions that its peers still had, put nothing back and raised no alarm. Any other gap that no peer could mend went silent in the same way. |
| Cause | What the bucket ought to have was recorded only in the data folder. A new disk went by the names that were left. |
| Fix | The bucket keeps an object with the position and block from which it ought to be whole. The patrol puts that back if it goes. A new folder adopts it after its first pass over the names, and then owes every gap above it. Deleting `entrusted` still accepts a gap: a folder that has a seal and no record replaces the origin with its own. |
| Test | `TestANewDiskKnowsThatThePlaceHasLostItsOldestVolume` |
| Rejected | A note beside the key, which followers lack and a new machine may. Fetching all that is older than the oldest name, which would fill every new bucket with its peers' whole history. |
| Cost | One more object, and one listing and one read a minute. 0.7.0 ignores the object. |
| Left | If the origin is lost too, at the very time of the replacement, the new disk goes by the names as before. So does one that replaces a disk of 0.7.0. |

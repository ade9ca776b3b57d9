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
| Left | A new disk goes by the names if only 0.7.0 has written to its bucket. |

## The origin could go with the oldest objects

It is written once, so it is among the oldest. If it went just as the disk was replaced, the loss passed for pruning again.
Each volume now begins with a label, which is a copy of the origin. A new disk that finds no origin takes the lowest that the four oldest volumes name.
`TestANewDiskKnowsThatThePlaceHasLostItsOldestVolumeAndItsOrigin` fails without that. It costs 50 bytes a volume. No summary names the record, so 0.7.0 never reads it, and the format's version stays (c587dff9).

Taking a missing origin for a loss was rejected: no bucket of 0.7.0 has one, so each that began late would raise a false alarm. A gap that was accepted is reported again if the origin and the disk are then both lost.

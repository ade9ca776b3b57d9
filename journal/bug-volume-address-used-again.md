# A volume's address was used again, and a sound disk reported damage

| | |
|---|---|
| Found by | A model tester of catching up, first in a run of random faults. |
| How it showed | After two kills an operator with `retain` logged "the scrub found damage", and `TidewaterDiskDamaged` fired. No byte had changed. |
| Cause | A start numbered new volumes after the highest that still existed. The scrub's saved place outlived its volume, and then pointed into the middle of a new one's record. The scrub's list of damage, the bundles that the index of reports calls settled, and the list of failing sectors keep addresses in the same way. |
| Fix | The newest address is synced to the file `synced` before its volume is made, so none is used twice. That covers all four. A folder that has pruned, and has no such record, skips to 2^57, since 0.7.0 may have left stale addresses in it. |
| Tests | `TestNoVolumeGetsTheAddressOfOneThatIsGone` and `TestAFolderThatPrunedUnderAnEarlierReleaseGetsNewAddresses` fail without the fix. |
| Rejected | Dropping stale addresses at each start, which each keeper would have to do, and save at once. |
| Cost | One sync for each volume. 0.7.0 ignores the two new slots. |

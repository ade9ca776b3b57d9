# The twelfth independent check

A model that wrote none of the code read the storage changes from 2ef7bf0 to 459657a, and ran real operators under kills, damage, full disks and a bad bucket. It then wrote the fixes, which nobody else has reviewed. Loads were light.

**No run lost or moved a receipt, or served a false entry.** One fault left a bucket without some reports, and one made a node call lost history `pruned`.

## What it found

| What happened | Cause | Fix | Left |
|---|---|---|---|
| An operator was killed just after it punched holes. Its next start took them for damage. With a bucket, it fetched them again: in one run it filled the disk and died at two starts, and in another it had 18 MiB left when the run ended. | Only memory said that those files must go. | 7b7252a records that beside the floor. The next start deletes them, and wants no second upload. | If `retain` is raised first, the holes are mended only as they are found. The node says `ready` meanwhile. |
| A start with 95 MiB free punched no holes, and retention then had no room. Seen once. | It waited for the survey of reports only below 64 MiB. | 7b7252a waits below 2 GiB. | Such a start may take longer. |
| An operator was killed as it pruned a full disk. When the bucket later lost a volume, readers got `pruned`, and no alert fired. | `entrusted` had not been saved. | 62003b4 has the patrol record the pruned history that the bucket lists. | A loss before that patrol stays hidden. |
| The end of an old volume of reports rotted while its operator was down. The bucket never got those blocks, although every peer had them. | Only memory told old damage from what was left out on purpose. | 4702282 has the index list the blocks that volumes have, or that are being mended. | A follower has no index. An operator's may be damaged too. |

Each fix has a test that fails without it, and passed the run that showed its bug. Release 5c5849b opened a folder with the new index. Unreleased builds from before 4702282 crash on it.

`submit --via` with one operator of five gets no proof of never, and says that the outcome is unknown. With two it gets one. 2ef7bf0 does the same.

## What held

| Change | How it was tried |
|---|---|
| Hole punching | 5c5849b refilled an operator, whose tmpfs was then filled. It was started with and without a bucket, killed as space came free, and restarted with more room, with no `retain`, or as 5c5849b. With no peer running, it served its window whenever it stayed up. |
| The bucket | It listed nothing, forgot uploads, cut reads short or was slow, between kills and an emptied `seal`. The whole history then passed an audit. |
| Retention | Eleven rounds of kills, emptied disks and damaged files. |
| The cache of pieces | 160 bytes were changed under a running operator, between reads of bundles and single transactions. It answered `not_held`, and then the truth. |
| The parallel rebuild, joining and abandoned chains | The outside checker, with seven faults each among five operators (seed 6101) and nine (6104). Three more outages of 15 s, each with a second kill just after the start. |
| `submit`'s resends | 268 commands ran through ten losses of the quorum. Each of the 193 receipts matched the feed, and nothing else was in it. 30 got a proof of never. |

## Not tried

- A join at a load high enough to wait for the next checkpoint. Nor was it confirmed that a run abandoned a chain.
- Power cuts, or a file system that copies on write, under hole punching on real operators.
- Followers with buckets, and a patrol over more than one page of names.

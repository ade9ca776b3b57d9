# By default all disks fill together, and nothing is lost

`retain` is `all` by default, and operators store the same data. A model that read the journal asked whether that is safe.

## The run

Five operators of the default settings, but for 512 MiB of `memory`, each had a file system of 24 MiB. A client sent 400 calls of 2,000 bytes a second throughout. This is one run, on real processes.

| Step | What happened |
|---|---|
| An eighth of each disk was left | All five refused calls, and named the disk. They served all of 2,060 sampled receipts. |
| 98 s later | Idle blocks had taken the rest. Three stopped, and ordering with them. |
| Two rounds of kills and restarts, and then larger disks | All were ready in 1.9 s, and ordering resumed. |
| The record | Each of 8,208 receipts was served by both operators that were asked. An audit from block 1 passed. |

On a real disk the margin is 1 GiB, or about two hours of idle blocks. `TidewaterDiskFilling` pages six hours before that. `TestOperatorsReturnFromFullDisks` and `TestNearlyFullDisksRefuseClientsAndGoOnServing` keep both halves under test.

## Why the default stays

| Other default | Why not |
|---|---|
| Prune when the disk is nearly full | Equal disks would all delete the same history at once, and by default nothing else has it. That breaks the first promise to save availability. |
| Require `retain` or a bucket | A config of 0.7.0 would not start, and whoever sets `retain` without an archive loses history. |
| Stop making idle blocks while disks are full | Nodes would answer `behind`, and proofs of never would wait. The margin already gives hours. |

So a full disk costs an outage that was announced, and no data. With a bucket that cannot be reached, the same holds, since nothing is pruned on its word.

# A follower with too few addresses died without a reason

Model testers ran followers on four cores under `ulimit -v`. At 2 GB one died at its start, with a dump of Go's runtime. At 2.4 GB one ran until 1,000 readers came. Operators and doors refuse such limits by name.

A follower assumed 128 MiB when its limits left less. It now makes the same check as a door.

**Cost.** The check leaves room for threads that may never be needed. So it refuses 3 GB, with which a follower survived that crowd. It needs 1,528 MiB, and 72 MiB for each core and for 20 further threads.

The test is `TestAFollowerRefusesTooFewAddresses`.

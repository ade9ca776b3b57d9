# A node deleted the only copy after its bucket had lost it

**Found by** a model tester, on real processes. The bucket lost an object 65 s before the load resumed. The operator logged nothing and pruned its own copy.
38 of 100 receipted calls were then gone from every node.

**Cause.** A confirmation never lapsed, and ran 256 MiB ahead of pruning, which is hours on a quiet network. The patrol looked only at names, and only of what was pruned already.
Nothing was ever put back. A range that the node had missed in a long outage, or had pruned just before a kill on a full disk, was not owed at all, so its absence was silent.

**Fix.**

- Retention asks the bucket just before each deletion. The node lists each object concerned, and reads it whole again unless it did within 5 s. A failure withdraws the confirmation.
- The patrol covers all that was uploaded, and a scrub reads every object's bytes in turn.
- The node records, long before it prunes, that the bucket owes everything from the oldest that the disk holds.
- What the bucket lacks is uploaded from the disk. If the disk lacks it too, it is fetched through other nodes' doors, which also serve their buckets. A gap that stays raises `TidewaterBucketGap`.

**Designs weighed, and not built.** A confirmation that merely expires can starve pruning behind a slow bucket, since the first object lapses while the last is read.
A handshake with the confirming goroutine allows one deletion in two seconds, which is near the target load. Fetching a gap onto the disk would lower the floor and overrun `retain`, and peers' links do not serve their buckets.

**Tests.** `TestWhatThePlaceLosesAfterItIsConfirmedIsNotPruned`, and the others in `internal/store/bucket/mend_test.go`.

**Cost,** by arithmetic. An object is read back up to three times where it was read once, and more often if it spans many small files. The scrub reads 4 to 32 MiB/s for good.
A bucket that hangs holds up one round of retention until its request times out.

# Catching up: a checkpoint first, the history later

A returning node must be near the head within seconds, while 150,000 tx/s go on.

| Option | Must fetch before it is current, after 60 s away |
|---|---|
| Replay the blocks | 9 million bodies and their reports, over 2 GB, and order them faster than the load |
| A checkpoint that holds every live ID | 4.5 million IDs, which every operator would hash and write every 2 s |
| **A small checkpoint, and its window from the feed** | 4.5 million entries without bodies, 400 MB, less what is on disk |

Those are sums, not runs. Fetching the window takes longer than the 2 s between checkpoints, so a join goes in
rounds, and a later round needs only the entries since the last. `BenchmarkReturn` (simulated time, 21 nodes,
round trips of 40 to 300 ms, 10 MiB/s a link, 8 MiB checkpoints; the CPU's time is not counted), one run each:

| Five of the peers | Joined in | Checkpoint's age | Backfill, tx/s |
|---|---|---|---|
| are honest | 3.75 s | 0.75 s | 261,000 |
| offer, then stay silent | 5.75 s | 0.75 s | 259,000 |
| answer 900 ms late | 5.0 s | 2.0 s | 258,000 |
| send one entry at a time | 4.15 s | 1.15 s | 257,000 |

Backfill is held to that rate on purpose: it shares the log, and so the syncs, with the node's votes.

## When an operator is ready

Ready first meant "in step". The witness then replaced five disks in turn, each once all were ready, and 177,836 of 248,529 positions were gone from every operator.

| Option | Why or why not |
|---|---|
| A second call, such as `/health/complete` | Scripts that wait for `/health/ready` would stay unsafe. |
| Refuse traders until backfill ends | Hours with one operator fewer, for a large history. |
| `/health/ready` waits for backfill, and `/health/serving` has the old meaning | Chosen: the obvious call is the safe one. |

Waiting for every peer to refuse a range would leave an operator unready for good beside one dead peer, so all but f decide. That alone would misjudge a range
that one archival peer is busy serving, hence the 5 s without an answer. An operator passes the verdict "pruned" on, or a round of new disks would turn pruning into loss.

## Liars

A certificate covers a checkpoint's hash, not its chunks', so one false chunk spoils the whole and names nobody.
An offer therefore lists its chunks' hashes. If f+1 peers make the same offer it is true, and each chunk can be
checked on arrival. Needing f+1 always would strand a node when few honest peers hold the checkpoint, so after
2 s lesser offers are tried, under a deadline, taking turns by how often their makers have failed. With one honest
peer, five liars and the rest silent, at 400 tx/s, a join took 15 to 25 s and ended up to 5.7 s behind.

A fixed timeout is either too short for a slow link or long enough for a liar to use. So a late request is
not cancelled. Another peer is asked as well, the first answer counts, and the late one gets no more work meanwhile.

Removing a rule on purpose showed that the first tests of lying peers proved too little: they still passed without the
check of entries, and without the check of the checkpoint's hash. Those liars were caught at an earlier lie, or never
finished theirs. Each now tells one lie, and both removals fail the tests, as do five in the log and the archive.

# Being behind

A replica now has one named state, and each state has one way forward. A returning operator is in step about 2.5 s after it opens its log, and costs its peers little. **One whose processors cannot carry the load still stays behind,** since it must check every signature that it stores. No agreed rule changed. This replaces the waits of [doors first](doors-first.md).

## The problem

Eight predicates said in overlapping ways whether a replica was behind. [The burst](why-the-burst-fails.md) showed that an operator that trailed by 2 s never came back. Traces of 21 machines at 799a5473 and b91f1883, and of the simulator, showed these causes.

| Seen | Cause |
|---|---|
| The order ran at a quarter of its usual share beside a backlog. | It got eight blocks for each pass, passes took 0.1 to 0.5 s, and it waited for late doors for two thirds of the time. |
| A join took 7 to 9 s, and landed 3.5 s behind. | It began only at 6 s, waited for the doors too, and so chased four checkpoints. |
| After a pause, every frame was checked twice. | It was fetched while it lay in the operator's own sockets. The fetching took the time in which the door would have emptied those. |
| A joiner's machine was full, with 40% in signatures. | Its doors checked frames that the checkpoint would cover. |
| Peers wanted 60,000 runs a second as five returned, and the feed fell 1.5 s behind. | Each restarted lane listed its last 20,000 to 29,000 entries again. They had been final for seconds, so every peer had dropped them. |
| After landing, the voter was full for 3 s, and held 90,000 bundles a second. | Every chain had a hole. A relay on one lane's word could not pay for predecessors that it had not seen listed, and later walks stopped at what it had held. |
| Two thirds of the segments that a simulated joiner got were copies. | A long gap was asked of another holder every 100 ms. And a joiner's pulse named its stranded chain, which peers fetched, refused as old, and fetched again. |

## What was chosen

- **Six states,** in `replica/state.go`, set as each pass begins. [The manual](../docs/monitoring.md#states) draws them. They go by the highest certificate known, so a replica trails before it has the blocks.
- **Trailing never waits.** A stage gets up to 64 blocks, and the backlog's wait for the doors is gone.
- **Under load, a join begins at 2 s.** It waits for the next checkpoint if the last is over 1 s old, and only while the head moves. Segments and clients' frames from over 0.5 s before that checkpoint are dropped unread and unchecked.
- **A segment that is read late gives the doors as long** before its runs are fetched in bulk, up to 1 s.
- **A restarted lane waits for its ledger** if the network has gone on, unless the ledger is stuck.
- **What was refused while behind is marked,** and is listed at once when its successor comes. A trailing gate holds nothing new.
- **An operator that refuses all frames does not hold its lane back for its doors.** With five dead, one that had half of its time stolen held every block for 0.2 to 0.3 s. This has not been measured since.
- **Nothing is relayed** that final blocks, yet to be ordered here, are likely to hold.
- **A long gap is left to one holder** for a round trip and 250 ms, and a stranded chain is served only for a block.

## What each gained

These are single, unchecked runs on a busy machine, so only the counts can be trusted. Five operators on the lab's map carried 32,000 tx/s, and the one that returned had a core to itself, unless the row says otherwise.

| Change | Before | After |
|---|---|---|
| A restarted lane waits for its ledger | 7,674 entries listed again, at 60,000 tx/s | None |
| No fetching beside a join or ahead of the doors, after a pause of 3 s | 108,000 to 129,000 wants a second, at 80,000 tx/s | None before the checkpoint, at 48,000 |
| Picking chains up from what was kept | 3,800 bundles held | None |
| The stranded chain and the long gap: copies that a healthy peer got in 4.5 s, simulated | 780 segments | 30 |
| All together: receipts resume when six of nine restart, simulated | 3.2 s to over 5 s, mean 4.1 s, in 16 draws | 2.4 to 5.0 s, mean 3.6 s, in 24 |

The last two rows came before the mending of seed 6033. Twelve draws after it took 2.4 to 4.2 s.

The feeding of the stages and the unchecked frames have no figure of their own. After all changes the operator was in step 1.7 to 2.5 s after a pause of 3 s, and 2 to 3 s after its process began. It then relayed under 1%.

On 21 machines of eight Zen 3 cores, one was away for 5 s at 150,000 tx/s. Each column is one run.

| | b91f1883 | d1b91442 | Target |
|---|---|---|---|
| Opening the log | 1.4 s | 1.3 s | |
| In step, after that | 2.6 s | 2.1 s | 3 s |
| Bundles held at the gate in the next 3 s | About 100,000 | None | |
| All its history, after opening | 19 s | 17 s | 5 s, **missed** |

Both runs still listed over 18,000 old entries again. The pass that let the lane restart went by the head that it had known as it began. That is mended, but not played again at that size. A pause of 3 s at 400,000 **missed** at b91f1883, on a machine that was full before it. Restarting all 21 in turn, and a return after 60 s, have not been played.

Five operators on four cores, at 150,000 tx/s in large bundles, had one away for 30 s. It served after 3 s and was ready after 24 s, against 51 and 61 s on 0.6.0. Faster refills share in that.

## Taking certified blocks without ordering them

A trailing operator could ask peers for each block's output, and only seal it. That was not built.

- The order is a tenth of an operator's work, and signatures are 40%.
- The order's state exists only at checkpoints, so the operator would still have to take one and order what follows it.

A join is that same skip, with the bodies left for later. So it was made early and cheap instead.

## What failed

| Tried | Result |
|---|---|
| Sending every long request of a round to the first holder, in dbd26b65 | A dead operator could be first in every round. Seed 6033 then stalled for good. Each new round now goes to all its holders. |
| Fetching what follows the checkpoint while that comes | It took the processor from the join and the door. |
| Waiting for the doors for as long as they are late | A slightly late door made every bulk fetch wait its full second. A segment's wait is now fixed when it is first looked at. |
| Deciding by a number of calls whether to await the next checkpoint | On a machine with a quarter to spare, a gap just under it took 3 s to fetch. |
| Old and new alternately, with 21 operators of one core at 48,000 tx/s | Both overloaded the machine, whose host took up to a third of its time. Each lost half of the calls after five died in two runs of three. Nothing can be told from that. |

## Wrong guesses

- **That the wait of 5 s, as five return, is for receipts in a joiner's holes.** Nine operators at a light load showed no such wait, old or new. The dip at full size came from the lanes' restarts. The 5 s itself was not reproduced.
- **That a full voter is doing too much.** One that was busy all the time used a quarter of a core. It waited behind checkers and links.

## What stands in the way

- **Signatures.** A bundle's name leaves its signatures out, so no report or certificate vouches for a copy. If f+1 peers sent a digest of each block's signatures, a trailing operator could compare in place of checking, and save 40%. The pool would then have to hold unchecked bundles.
- **The wait for a checkpoint** averages 1 s, and only a shorter interval would cut it.
- **The window** is 88 bytes an entry, and one call that lives for 10 s stretches it. At 400,000 tx/s a join fetched 190 MB, and restoring took 0.7 s. The old ledger's tables already have most of it.
- **The start** takes 1.4 to 2 s to read a log that a join then passes over.
- **If f die while the quorum's spare operators are joining,** those must fetch what they skipped, which is up to 3 s of the load.

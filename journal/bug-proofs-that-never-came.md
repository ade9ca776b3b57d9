# Two callers could never get a proof of never

**Found by** model testers, and listed at 5e0f9c8c.

## A client whose only relay is an operator

An operator gave only its own statement, and a proof needs f+1. So `submit --via OPERATOR` ended as unknown, and so did every client of a follower with that one upstream.

An operator that is asked again for an ID that it has just denied to that stream now asks 2f others, verifies their statements, and passes them on. Clients already ask again each second, so those of 5e0f9c8c gain too.

| Rejected | Why |
|---|---|
| The client asks the other operators. | `--via` promises to use only the named nodes. |
| A stream option | Earlier doors refuse an option that they do not know. |
| Operators ask each other as ordinary clients. | They would ask again too, and could do so in a ring for ever. So each search has a stream of its own, and asks once. |
| An HTTP call for each ID, and a memory of 16 IDs for each stream | Built first. A client that awaited 600 IDs got no proof before it gave up. |

**Cost and limits.** The proof comes a second later. All streams share 8 such searches a second, and none runs in an overload. A search takes up to 4,096 IDs, and the memory of denied IDs takes 512 KiB.

**Test.** `TestAClientWhoseOnlyRelayIsAnOperatorGetsAProof` and `TestABusyClientWhoseOnlyRelayIsAnOperatorGetsEveryProof`.

## A late asker, once pruned operators have restarted

To deny an ID, a pruned operator needs a checkpoint that says that it has no position in the pruned past. The ledger knew only the checkpoints since its start, so it said `pruned` of IDs well inside its retention.

The node now finds the oldest such checkpoint in its log, by a binary search, once for each prune and only when asked. A new disk, or history that is only in volumes, has no such checkpoints, and still says `pruned`.

**Test.** `TestAPrunedOperatorDeniesWhatExpiredBeforeItsStart`.

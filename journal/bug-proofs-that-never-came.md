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

The node now finds the oldest such checkpoint in its log, by a binary search, once for each prune and only when asked. On a new disk it searches the certified checkpoints in the reports that it has fetched. An ID older than all its reports still gets `pruned`.

**Test.** `TestAPrunedOperatorDeniesWhatExpiredBeforeItsStart` and `TestANewDiskDeniesWhatExpiredWithinItsRetention`.

## A trader behind its own lookups of pruned IDs

At a follower, an inquiry that nobody answers holds one of its address's 1,024 places for 10 s. IDs that expired over 10 s ago now have places of their own, so one address can take two shares.

Serving the newest first was rejected on paper: while the horizon lags, those are the ones that nobody can answer yet.

**Test.** `TestLookupsOfPrunedIDsDelayNoProofOfACallThatHasJustExpired`.

**Left.** Other old IDs of that address still wait.

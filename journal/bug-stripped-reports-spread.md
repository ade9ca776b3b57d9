# A liar stripped the checkpoints from the reports that a new disk stored

| | |
|---|---|
| Found by | A model tester of liars. |
| How it showed | After each honest disk of nine had been replaced once, all were `ready`, and their exports of some ranges could not be audited on their own. |
| Cause | A copy needed only one certificate, after its last block. Honest operators stored it so and passed it on. |
| Fix | The watermarks say which blocks took a checkpoint. A copy that lacks the certificates of three in a row is refused, and its sender rests for 5 s. It is taken only if the blocks are still lacking then. |
| Test | `TestACopyWithoutCheckpointsIsTakenOnlyIfNoPeerHasABetterOne` |
| Cost | 5 s for each request where no peer has those certificates. A liar can still strip two in a row, or more while no honest holder answers. |
| Later | What was stored stripped was at first kept so. Now each peer is asked once for a bundle that lacks any checkpoint. The answer is merged in, since a liar could leave the evidence of forks out of a replacement. See `TestCheckpointsAreGatheredFromPeersThatEachLackOthers`. |
| Tried and failed | Refusing such copies for good was rejected: an honest operator too may have made checkpoints final through a descendant. |

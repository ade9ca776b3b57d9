# One lying leader could make every honest cut wait

| | |
|---|---|
| Found by | A model that reviewed the rule by which voters wait on a frontier from the future. It was never in a release. |
| How it showed | In a test of the lanes alone, an honest leader's cut took a liar's lane an hour ahead, each time, and its own check would not pass that. All voters hold the same segments, so no block would be made. Not tried on real processes. |
| Cause | The liar restarts its lane, which all acknowledge. Its block then makes them fetch 256 segments of its old chain. A leader took all below the acknowledged height, and its cut was full before the restart. |
| Fix | A leader takes no segment of another lane that is over 3 s ahead of its clock. It goes on at the next restart. |
| Test | `TestNoLeaderProposesALaneFarIntoTheFuture` |
| Cost | A leader whose clock is over 3 s slow no longer proposes what a cut owes. |

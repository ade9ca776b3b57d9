# One hole kept a follower from mending the rest

| | |
|---|---|
| Found by | A model tester of the Go client, from reading. |
| How it showed | Not on real processes. A hole that no upstream gave would block all later ones, one whose start was pruned was given up whole, and the follower was `ready` meanwhile. |
| Cause | Holes were fetched one by one, from their start, with no time limit. |
| Fix | Four are fetched side by side, and one that gives nothing for a minute makes way. The pruned part is found by halving, and asked for again each minute. A follower with a hole serves, and is not `ready`. |
| Test | `TestItFetchesWhatIsKeptOfAHoleWhoseStartIsPruned`. The minute's limits have none. |
| Cost | Not measured. |

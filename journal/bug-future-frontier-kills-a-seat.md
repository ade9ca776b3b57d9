# One block of a lying leader disabled its seat for good

| | |
|---|---|
| Found by | A model tester of the core. |
| How it showed | The leader put a segment of its own, with a frontier a year ahead, in a block. Its honest successor was `ready`, but what was sent through it expired. Two such seats and one crash stopped all receipts. |
| Cause | Voters fetched whatever a proposal named, and put no bound on its frontier. A seat's frontier never falls, so the successor's segments were from the future too. |
| Fix | No operator votes for a cut that raises a frontier to over 4 s ahead of its clock. |
| Test | `TestNoVoteTakesALaneFarIntoTheFuture` |
| Cost | None measured. It prevents the harm, and does not mend a seat that an earlier release let a liar spoil. |
| Tried and failed | Nothing. |

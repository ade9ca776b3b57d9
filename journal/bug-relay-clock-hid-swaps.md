# A relay's clock switched off the marks on swapped calls

| | |
|---|---|
| Found by | A model tester of records, and later one of clients, who found the same in the TypeScript client. |
| How it showed | Through a follower whose clock was 0.3 s ahead, the Go client left 12 of 16 swapped pairs unmarked. |
| Cause | A position from before the call is taken for a repeat, and is not compared. "Before" went by the relay's unsigned clock. |
| Fix | It must be before the call by the client's own clock too. |
| Test | `TestARelayWhoseClockIsAheadHidesNoPositionOutOfOrder`, and `order.test.js`. |
| Cost | None. |

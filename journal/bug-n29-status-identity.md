# `status` took one operator for another

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | A dead operator whose URL was mistyped as a neighbour's showed `ready`. |
| Cause | Only the network ID of an answer was checked. |
| Fix | The operator's number is checked too, and a follower is no operator. |
| Test | `TestStatusTakesNoOtherNodeForAnOperator` |
| Cost | None. |
| Tried and failed | Nothing. |

# A call that ended as refused is ordered behind later ones (open)

| | |
|---|---|
| Found by | A model tester of doors. |
| How it showed | One account sent a third over its limit to operators up to 200 ms apart. In two runs 29 and 17 calls ended as refused by four of five, and were then ordered behind its later calls. Nothing marks that, since they had ended. |
| Cause | The fifth operator had admitted the call, and kept it waiting behind earlier refusals, which may take 2 s. The client took it for silent after 1 s, and released the call at the other four. |
| Fix | In part. The Release goes to the silent operator too, and withdraws a copy that still waits there. One that it has listed is ordered all the same, and [the count in an overload did not fall](refusing-by-the-frame.md#what-failed). |
| Test | `TestACallThatEndsAsRefusedIsLeftWaitingAtNoOperator`, `TestTheLastCallIsWithdrawnThoughNoneFollows` and `TestNoCallStaysQueuedOnceItsClientHasEndedIt`. |
| Cost | None. |
| Tried and failed | The tester gave the silent operator 2.5 s. No call was then ordered late, but light accounts' median wait rose from 1.4 to 2.4 s. |

# Small wrong answers, and some with no cure

Model testers listed these at 5e0f9c8c.

| How it showed | Cause | Fix and test |
|---|---|---|
| Before bundles were approved, a Stream with an open call said `busy`. | The client forgot `not_enabled` after 3 s, and then took the call for overdue. | All three clients remember it while that call is open. `TestBeforeTheSeamAStreamWithAnOpenCallIsNotCalledBusy` |
| A call with the longest lifetime waited or died behind a follower. | A follower's clock trails, so it said `expiry_too_far`. | It leaves the last second to the operators. `TestAFollowerLeavesAnExpiryNearTheCapToTheOperators` |

## Not fixed

- **A reader of 5c5849b waits in silence at the first bundle.** Its `Follow` drops every error but `pruned`, and prints none of a node's words. So a node could end the wait only by calling positions pruned that it holds. Nor can it tell that reader from a program that follows today's wire format with the same options.
- **Clients before 5c5849b get no receipts after a handover.** They accept only the first committee's signatures. Refusing their calls would refuse every plain format 1 sender.
- **One operator sees a plain `POST` first.** The sender gave it to nobody else. Only the sender can change that.
- **Time that n-f frozen machines lost returns by 1 s in 100.** Each sees its wall clock step ahead of its stopwatch, just as under a bad time server. A step forward can never be undone, and `TestRestartsUnderABadTimeServerStepNobody` forbids following that.
- **One operator cannot withdraw an approval.** A signature stays valid, and a withdrawal would have to be agreed before the change is. A proposal that changes nothing is such an agreement. On five real operators it ended the epoch, and the abandoned proposal was then refused. The manual now says so.

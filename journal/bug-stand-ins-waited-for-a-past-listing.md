# The stand-ins waited for a listing that had come

| | |
|---|---|
| Found by | Two runs of `tidelab solo --scripted` at 1,000,000 tx/s. They passed, but counted 107 and 29 calls as unanswered. |
| How it showed | That count also takes in calls that asked for no receipt and took no position. So it was out of 20,000,000 calls, and not out of the 721,000 that asked. |
| Cause | In the lab. While operator 0 has a budget, a stand-in lists a frame only once operator 0 has, since real peers would refuse what it refuses. If that listing came before the generator's tap told of the frame, the stand-ins waited until the client's next bundle was listed. A retail client's next one can come after the expiry. A real peer would have had the frame from the client, and a real client sends again. |
| Evidence | With the waiting forced on for two seconds in three, and the tap 60 ms late, five operators at 4,000 tx/s left 27 of 35,025 calls unanswered, refused none and passed. With the fix the same run left none. In two runs of dfc7d707 at 1,000,000, the stand-ins waited for 268,096 and 482,343 frames though none was refused, and no call was unanswered. The two first runs kept no record, so it is an inference that they met this cause. |
| Fix | The stand-ins remember a listing that comes first (f85dbea8). A `solo` run now fails for any unanswered call, says whether it took a position, and counts the frames for which the stand-ins waited. |
| Test | `TestStandInsListWhatTheSubjectListedBeforeItWasTapped`, `TestASoloRunFailsForACallThatAskedForNoReceiptAndTookNoPosition` |
| Cost | None in the product. |
| Tried and failed | Thirty times the loss, with the waiting forced on and the tap on time, left nothing unanswered. Reading the desk's watches and the door's outlets found no way to lose a receipt. |

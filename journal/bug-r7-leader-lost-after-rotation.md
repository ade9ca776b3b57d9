# A healthy leader was replaced 2 s after all keys changed

| | |
|---|---|
| Found by | A model's [independent check](independent-check-4.md), which did not trace it. |
| How it showed | With five operators on the world's map and all keys rotated, the leader was replaced after 6 rotations of 8. |
| Cause | Each connection of a retired key was ended, and only then dialled again. That takes several round trips, and all ten urgent links took their turns within about 2 s. Two down at once leave some voters without a certificate. |
| Fix | The end that dials makes the new connection first, and then changes over. A connection that is not replaced in time is ended as before. |
| Test | `TestALinkWorksWhileItsConnectionIsMadeAgainForANewKey`. The same runs of `tidelab run` lost the leader after 0 rotations of 8, and the worst p99 fell from 874 and 995 ms to 588 and 684. |
| Cost | A connection that a thief holds with a retired key can last 2 s past its class's turn. It carries no vote or report. |
| Rejected | A schedule with fewer links down at once: with five operators that means one at a time, for 30 s. |

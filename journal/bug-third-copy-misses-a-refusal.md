# A third copy at a follower missed a later refusal (open)

| | |
|---|---|
| Found by | A model tester of the fix for rings of followers, which caused it. |
| How it showed | Three copies of one transaction were posted within a second to a follower with several upstreams. Two got `busy` in 3 s, and the third `timeout` after 30 s. |
| Cause | A third copy is not sent on, and looks for the others' refusal only when it arrives. |
| Fix | None yet. The refusal should reach every sender that waits. The fix stays, since the old bug refused first submissions that were ordered. |
| Test | None yet. |
| Cost | None. |
| Tried and failed | Nothing. |

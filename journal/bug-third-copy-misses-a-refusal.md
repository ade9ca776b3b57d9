# A third copy at a follower missed a later refusal

| | |
|---|---|
| Found by | A model tester of the fix for rings of followers, which caused it. |
| How it showed | Three copies of one transaction were posted within a second to a follower with several upstreams. Two got `busy` in 3 s, and the third `timeout` after 30 s. |
| Cause | A third copy is not sent on, and looks for the others' refusal only when it arrives. |
| Fix | The follower keeps who awaits each copy that is on its way, in place of counts and refusals that it remembered for a second. A second copy goes to all upstreams, further ones wait for it, and its outcome goes to all who wait. Copies are told apart by their bytes. |
| Test | `TestEveryCopyGetsARefusalThatComesLater` |
| Cost | A client's resend of what is still on its way goes to all upstreams, once. Not measured. |
| Not chosen | Sending every copy to all upstreams, which is simpler still, but gives up the order that the client keeps for an account. |

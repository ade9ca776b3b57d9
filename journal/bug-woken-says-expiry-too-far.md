# An operator that woke from a pause called valid expiries too far

| | |
|---|---|
| Found by | A model tester of the final code. |
| How it showed | After a pause of 24 s, an operator answered fresh transactions with 400 `expiry_too_far`, which blames the caller's clock. |
| Cause | The clock leaves a gap out until peers confirm it. The desk held expiries against that old time, though the node said that it was behind. |
| Fix | A node that is behind says `behind` in its place, to submissions and watches. It still lists none of them. |
| Test | `TestANodeThatIsBehindDoesNotCallAnExpiryTooFar`. The tester's script was not run again. |
| Cost | An expiry that really is too far gets `behind` from such a node. |
| Tried and failed | Nothing. |

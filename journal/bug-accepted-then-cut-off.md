# A cut-off operator answers 202, and the transaction is never ordered

| | |
|---|---|
| Found by | A model tester of records. |
| How it showed | An operator that had just lost its peers answered ten POSTs with `wait=false` with 202. It came back after their expiry. None was ordered, and nobody was told. |
| Cause | A 202 says only that one operator has admitted the transaction, and an operator takes up to 2 s to learn that it is cut off. Its later `expired` has no caller to go to. |
| Fix | **None.** A stream is [told](bug-n10-survivor.md), and a caller that waits gets an error. |
| Test | `TestWhatACutOffOperatorAcceptsWithoutWaitingIsOrdered`, expected to fail. The simulator has no HTTP, so it sends the frame that the POST sends, and closes the stream at the admission. |
| Cost | None. |
| Tried and failed | Nothing was built. No rule can order it afterwards. To answer 202 only once f+1 lanes list it would end the false hope, at the cost of a round trip among the operators. |

# The runbook's way to move did not work for an address from a handover

| | |
|---|---|
| Found by | A model tester of the operators' tools. |
| How it showed | Editing a newcomer's address in `genesis.json` made the file unusable, with an error that did not say why. Editing its seat's first holder changed nothing. |
| Cause | A handover signs the addresses that it sets, because readers get it from nodes. The runbook knew only the first committee's, which are unsigned. |
| Fix | Such an operator moves by a change of committee, which also tells clients. The runbook and the error say so. Editing still cannot do it. |
| Test | `TestAnEditedHandoverSaysHowToMove` |
| Cost | That move needs a quorum's approvals and a running network. |
| Tried and failed | A table of unsigned addresses in the genesis file was not tried: it is a new format for both clients, and would have to give way to later handovers. |

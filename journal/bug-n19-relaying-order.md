# Relaying swapped what every operator got in one order

| | |
|---|---|
| Found by | A model tester of ordering. |
| How it showed | A client's lines stalled once, and a later transaction of its own landed in an earlier batch. And a transaction that was signed anew for each operator lost to one sent after all had read it, in 17 to 40 of 40 pairs. |
| Cause | Entries that came with their bodies were relayed ahead of earlier ones that waited for theirs. And the order counted references, which cover the signature, so each of five signatures had one timely report. |
| Fix | The rework relays [in each lane's order](own-order.md), which cures the first. The ledger [counts by ID](counting-by-id.md), which cures the second. |
| Test | `TestRelaysKeepTheirLanesOrder`, `TestAClientKeepsItsOrderWhomeverItReaches`, `TestATransactionThatIsSignedAnewForEachOperatorKeepsItsPlace`, `TestEverySignatureReportsItsID` |
| Cost | [That of counting by ID](counting-by-id.md#cost). |
| Tried and failed | See [what was ruled out](counting-by-id.md#ruled-out). |

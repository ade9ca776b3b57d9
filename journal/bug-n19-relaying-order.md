# Relaying swapped what every operator got in one order

| | |
|---|---|
| Found by | A model tester of ordering. |
| How it showed | A client's lines stalled once, and a later transaction of its own landed in an earlier batch. And a transaction that was signed anew for each operator lost to one sent after all had read it, in 17 to 40 of 40 pairs. |
| Cause | Entries that came with their bodies were relayed ahead of earlier ones that waited for theirs. And lanes list references, which cover the signature, so each of five signatures has one timely report. |
| Fix | The rework relays [in each lane's order](own-order.md), which cures the first. **The second is open.** Only a transaction's own signer can bring it about, and both clients sign once. |
| Test | `TestRelaysKeepTheirLanesOrder`, `TestAClientKeepsItsOrderWhomeverItReaches`. `TestATransactionThatIsSignedAnewForEachOperatorKeepsItsPlace` shows what is open. |
| Cost | None. |
| Tried and failed | Nothing was built. No rule on today's reports can work: when the later transaction is ready, five signatures of one ID look just like five transactions that were each sent to one operator, and a relay cannot be stamped below its lane's frontier. To wait for their bodies would let one liar stop the order. Lanes would have to list IDs beside references, and the order count by ID and then wait for f+1 reports of one signature. That is a new format of segments, runs and checkpoints. |

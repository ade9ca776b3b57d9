# A lost body pins the ledger

**Found by** two model testers, and a model reviewer.

**How it showed.** An operator listed a bundle and lost its disk before any peer had the body. Later another operator was stopped. All proofs of never then waited 104 s. With f liars listing the unit too, the checkpoint's window never shrank again, so memory grew without limit. That held for both formats.

**Cause.** The ledger took f+1 reports as proof that an honest operator has the body, and nothing could take a report back.

**Fix.** In edition 7 a segment's header can carry a mark: "I do not stand behind my reports up to this stamp". The ledger keeps each lane's highest. `backsAbove` gives it to both the horizon and the abandoning of format 1 IDs. The second now also leaves out a lane that is 120 s behind, as the horizon did. Stamps stay in the order, and a unit with a key ignores marks.

| When to raise the mark | Verdict |
|---|---|
| After a stale disk, and on taking a seat | The reviewer's design, not built. The mark must outlive a second crash, and it misses a body lost before the upgrade. |
| After a fixed time | Unsound: it kills a bundle whose honest relays are slow. |
| At each final checkpoint, over each counted own report whose body is missing | Kept. It stores nothing and never asks why the body is gone. It takes up to one checkpoint longer. |

**Upgrades.** The last release cannot read a header with marks. So an operator signs one only after a final block of edition 7. It drops a peer's until a block, or marks from f+1 peers, tell it that the rules have changed. The second is for a join, which needs the lanes before it has a block.

**What failed.** At first an operator learnt the rules only from new blocks. If all restarted exactly at a checkpoint, none acknowledged a marked segment, so no block came. One of 600 fresh simulator seeds found that.

A model tester found two more faults. An operator that did not yet know the rules stored a liar's mark, and could then not go back to the last release. And a liar's badly signed copy passed for the lost body, so no mark came.

**Cost.** Sixteen bytes in a header, with the [second mark](holding-the-settled-time.md), and eight in a checkpoint for each lane. A data folder that holds either has version 6. A format 1 ID is still abandoned only after two to four minutes.

**Tests.** `backers_test.go` in the ledger has both formats, a dead lane, slow relays and a liar that withdraws. `marks_test.go` in the simulator has an empty disk, two restarts, a replaced seat and a mark before its edition. The simulator's judge fails any run in which an operator with a sound disk withdraws a report.

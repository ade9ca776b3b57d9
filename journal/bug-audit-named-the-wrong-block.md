# An audit named the wrong block as lost

| | |
|---|---|
| Found by | A run of the tests on busy cores. |
| How it showed | `TestReportsThatNoOperatorHoldsAreShownAsLost` failed once: the audit said that no operator had block 30, where 31 was lost. |
| Cause | Block 30 had no certificate of its own, and the message gave the block from which the audit would go on. |
| Fix | It names the first block that no source gave. |
| Test | `TestAnAuditPassesOnlyOnceItsLastBlockIsCertified` |
| Cost | None. |
| Tried and failed | Nothing. |

# An audit passed though a quorum had called a valid transaction forged

| | |
|---|---|
| Found by | A model's independent check. |
| How it showed | The audit only counted what took no position. So it passed a quorum that dropped a valid transaction, and a fault in the sealer, whose code it shares. |
| Cause | Honest operators did output references that took no position, as repeats of an ID, and nothing showed which ID a reference was of. |
| Fix | The ledger [counts by ID](counting-by-id.md). An ID is output only if f+1 honest lanes listed a valid signature, so one with no position is a violation by itself. The audit also checks any signature that was passed over for a later one. |
| Old blocks | Their order, certificates and placed signatures are checked. Of what took no position their signed reports hold only a hash of the ID and signature, and no reference is output twice, so there is nothing to compare it with. The audit names those and their blocks as `NOT CHECKED`, lists them for their senders, and is not `complete`. It still exits 0, since honest releases wrote such blocks. |
| Test | `TestAQuorumThatCallsAValidTransactionForgedIsCaught`, `TestTheChoiceOfASignatureIsChecked`, `TestWhatAnEarlierEditionFilteredIsNamedAsUnchecked`, `TestAnAuditIsCompleteOnlyIfItCheckedAll` |
| Cost | Reports take 96 bytes for each transaction, where they took 32. |
| Tried and failed | Nothing. To store and export every forgery would let any client fill the disks. |

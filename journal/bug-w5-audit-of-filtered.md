# An audit cannot tell whether a filtered reference was invalid (open)

| | |
|---|---|
| Found by | A model's independent check. |
| How it showed | A quorum that calls a valid transaction forged passes the audit, which only counts it. So does a fault in the sealer, whose code the audit shares. |
| Cause | No operator keeps the body of a reference that took no position. |
| Fix | None. It takes a quorum that lies or is broken, which is beyond f. The sender can prove it with its own bytes. The witness has code of its own for the proofs. |
| Test | `TestAQuorumThatCallsAValidTransactionForgedIsCaught`, expected to fail. |
| Cost | None. |
| Tried and failed | Not attempted: it needs every forgery stored and exported, a new format that would let any client fill the disks. |

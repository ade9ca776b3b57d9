# An operator stayed `fetching` for ever if the reports between two certificates filled its memory

| | |
|---|---|
| Found by | The developer who [bounded a refill's memory](bug-refill-overruns-memory.md), by reading. |
| How it showed | In a test, 218 blocks in a row had no certificate, and took more than the operator's room. Every copy was broken off, and its honest sender blamed. |
| Cause | A copy was kept only up to a certificate, and always began at the start of the hole. |
| Fix | Each block names its parent, so a held block proves those before it. A copy that fills the room before its first certificate now halves what that peer is asked for. The newest blocks of the hole then come first, and end at a held block. The number grows again by a quarter with each success. |
| Test | `TestAnOperatorGetsReportsThatFillItsMemoryBetweenTwoCertificates` fails without the fix. |
| Rejected | Keeping the unproven part on disk. A bundle is read whole, so that would only move the peak. |
| Cost | Each further request costs a peer seconds of reading. No message changed, so a peer of 0.7.0 serves them too. |
| Left | One block's reports must still fit in a quarter of `memory`: `TestAnOperatorGetsABlockWhoseReportsFillItsMemory` is expected to fail. A follower's copy and a bucket's parcel are not cut up in this way. |

# Transactions got neither receipt nor refusal

| | |
|---|---|
| Found by | Model testers, with the independent check. |
| How it showed | An operator that woke after a stand-in had used its key was `ready` with a dead lane. What only cut-off operators had read vanished too. |
| Cause | Readiness never asked whether blocks took the lane, and nothing followed a transaction once it was admitted. |
| Fix | Already in [the rework](outages-and-stand-ins.md): such an operator is not ready, and refuses as `expired` what can no longer be ordered. A leader now also [waits for late lanes](bug-n10-survivor.md) after an outage. |
| Test | `TestAnOperatorThatWakesAfterAStandInComesBackWhole`, `TestAnOperatorWhoseLaneNoBlockTakesIsNotReady`, `TestWhatOnlyACutOffOperatorReadIsRefusedOnceItHasExpired` |
| Cost | Not measured. |
| Tried and failed | Nothing. |

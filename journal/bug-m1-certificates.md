# An expired certificate locked clients out with no sign

| | |
|---|---|
| Found by | A model's outside review of release 87afc58. |
| How it showed | `start --check` passed, and a renewed certificate was not served. |
| Cause | The files were read once, and their dates never. |
| Fix | They are watched, and the expiry shows in the log, a metric and `--check` (42c9e56). |
| Test | `TestAnExpiredCertificateIsReportedAndItsRenewalServed` |
| Cost | None. |
| Tried and failed | Nothing. |

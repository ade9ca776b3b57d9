# The metrics called a cut-off operator well

| | |
|---|---|
| Found by | Model testers of the operator's tools, of disks and in the field. |
| How it showed | `tidewater_in_step` stayed 1 for 135 s with no peer, so its alert could not fire. Operators whose clocks were an hour behind the feed were `ready`. One whose syncs hung took transactions while its health check failed. |
| Cause | The metric, admission and the health calls each had a test of their own, and none looked for a negative lag. |
| Fix | `Desk.Unready` is the one test, and also fails when the feed is over 1 s ahead of the clock. The hung sync was caught already, by the archive's lag and by the lane's. `/v1/committees/{epoch}` now says `behind` too, in place of `not_found`. |
| Test | `TestEveryAnswerGoesByOneTestOfHealth`, `TestTheMetricsOfAnOperatorThatIsCutOffAgreeWithItsHealth`, `TestNothingIsAdmittedWhileTheArchiveTrails` |
| Cost | None. |
| Tried and failed | Nothing. |

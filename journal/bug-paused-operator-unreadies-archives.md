# One paused operator made every archive unready

| | |
|---|---|
| Found by | A model tester of the fix for [lost reports](bug-archive-loses-reports-at-a-kill.md), on real processes. No release had it. |
| How it showed | One operator of five was paused. About 30 s later, each follower with `--keep-reports` failed `/health/ready` for half a minute. One of 0.7.0 stayed ready. |
| Cause | A follower asks one node at a time for reports, and waits up to a minute. That fix made it unready for any report over 30 s late. A liar that hangs up just within the minute could do it at each of its turns. |
| Fix | Late reports keep a follower unready only until it has first caught up. After that only damaged ones do, as in 0.7.0. It still counts them, and an alert fires if the count does not fall. |
| Test | `TestANodeThatHoldsBackReportsLeavesAFollowerReady` fails without the fix. |
| Rejected | A shorter wait. A liar can drip bytes, and a busy honest node may need the time. |
| Left | A faulty node still delays reports by a minute at each of its turns. So it can also delay a starting archive's readiness. |

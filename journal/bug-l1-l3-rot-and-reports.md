# Rot, lost reports and empty backups

| | |
|---|---|
| Found by | Model testers and a model reviewer, in earlier rounds. |
| How it showed | One stretch rotted at one operator after another, and receipted positions were gone. Replacing each disk in turn left history unauditable, and an export of what an operator lacked answered 200. |
| Cause | Nothing read old files back, and reports were never fetched. |
| Fix | Fixed before these bugs were taken up: see [the scrub](scrub.md) and [fetching reports](fetching-reports.md). |
| Test | `TestTheSameStretchRotsAtOneOperatorAfterAnother`, `TestDamagedReportsAreFetchedAgain`, `TestAnExportThatMeetsDamageDoesNotPassForWhole` |
| Cost | As those pages say. |
| Tried and failed | Nothing. |

# An unreadable `owner` file stopped every start

| | |
|---|---|
| Found by | A model tester, on real processes whose reads of that file failed. |
| How it showed | Each start ended with an input/output error and no remedy, also after [the 10 minutes](bug-one-bad-sector-stops-a-node.md). |
| Cause | That file alone said whose votes the folder holds, and which releases may open it. No peer can supply that. |
| Fix | Each claim also writes `owner.copy`. If `owner` is unreadable, damaged or empty, a start makes the same checks on the copy, and writes `owner` anew. It need not wait, since it concludes nothing from the failure. |
| Versions | Earlier releases mark up to version 5, and only in `owner`. So a mended file says at least 5. |
| Rejected | Taking the folder for unclaimed, which would let a node run on another's votes. |
| Left | If both files fail, or `owner` fails before this release has once started there, a person must delete it. The error says so. A second model tester found that damage which still parses passes for another owner or a later release. The start is refused, as it must be. If the copy names this operator and `owner` does not, the error now says so. |
| Tests | `TestAStartGetsPastAnUnreadableOwnerFile`, and `owner_test.go` for other owners, later releases and full disks. |

# A follower that was behind said `not_found` of final calls

| | |
|---|---|
| Found by | A model tester, in its record of clients' requests. |
| How it showed | With its upstream paused, a follower gave 404 at `/v1/refs` and `/v1/explanations` for a call that had a receipt. A new follower with `--from` did so at `/v1/calls`. |
| Cause | Each of the desk's calls turned `not_found` into `behind` by itself. The follower's own calls did not. |
| Fix | `Desk.Lookup` does that for all of them. |
| Left as it is | `/v1/reports` says `not_found` of a height beyond its last, and names the last. The audit and released followers rely on that code. |
| Test | `TestAFollowerThatIsBehindDeniesNothingInItsOwnCalls` |

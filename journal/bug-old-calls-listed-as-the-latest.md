# A follower that was behind listed old calls as the latest

| | |
|---|---|
| Found by | A model tester of the clients and followers. |
| How it showed | With its upstream line stalled, a follower answered `/v1/calls?before=6` with positions 2, 1 and 0. The account's receipted cancels at 3 to 5 were missing. |
| Cause | The search cut `before` down to the end of the index, and asked whether the follower was behind only for an empty page. |
| Fix | A follower that is not ready answers `behind` if `before` is past its index. |
| Test | `TestAFollowerThatIsBehindListsBackwardOnlyFromWhatItHas`. |

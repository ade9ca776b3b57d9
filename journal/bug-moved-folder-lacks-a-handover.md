# A sound folder was called damaged after a move

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | An operator learned a handover from `committee fetch`. Its folder then moved, and started with the first genesis file. It logged damage 183 times, and failed to serve 130 of 151 receipts. |
| Cause | The folder got only the handovers that the running node learned. The archive took an unknown committee for damage, and by reading so did the bucket. |
| Fix | Each start stores all known handovers. What an unknown committee signed is neither damaged nor false, and can be read once the handover comes. |
| Test | `TestAFolderKeepsTheHandoversOfItsGenesisAndIsNotDamagedWithoutThem` fails without the fix. |
| Cost | One small write at each start after the first handover. |
| Tried and failed | A plain error for such a read. A start with a damaged `committees` file then failed, as the simulator showed. With `not_held` it joins again. |

Seed 77101356 of the simulator showed one more case. A start that lacked a handover failed if retention had to copy what that committee signed. The file now stays until a peer has given the handover. See `TestRetentionWaitsForAHandoverThatTheStartLacks`.

# One staying operator's false word let the only copy of old history leave

| | |
|---|---|
| Found by | A model tester of the check of history. |
| How it showed | All who stayed had pruned 900 positions that the leaver had. One claimed in its status to have them, and `committee submit` went ahead. |
| Cause | One claim was enough, though f operators may lie. |
| Fix | It takes f+1. The refusal names those who claim a copy, and `--abandon` goes ahead on their word. |
| Test | `TestOneStayersFalseWordLetsNoHistoryLeave` fails without the fix. |
| Rejected | Asking the one for sampled positions with their proofs. Until the change a liar can read those from the leaver, and after it can delete its copy. |
| Cost | A leaver with a bucket needs `--abandon` if f or fewer others have one. Among n equal operators, about f+1 changes in n wait until the leaver has pruned its next file, in place of one. |

# A follower that keeps reports never pruned on an idle network

| | |
|---|---|
| Found by | A model tester, by reading. A test then showed it. |
| How it showed | With `--keep-reports` and `--retain`, the folder grew past its size for as long as nobody traded. |
| Cause | Retention deletes the oldest file first. That was the log's only file, which a restart needs, and which no new position ever moved on. Every volume of reports waited behind it. |
| Fix | A log file that is in use, and that no report needs, does not hold back a volume that has only reports. An operator's log has reports, so nothing changes there. |
| Test | `TestAFollowersReportsArePrunedOnAnIdleNetwork` |
| Cost | Such a follower can keep positions whose reports it has pruned. |

# The manual said that a read error never stops a running operator

| | |
|---|---|
| Found by | A model tester of [the fix for read errors](bug-n5-read-error-taken-for-damage.md). |
| How it showed | One passing error on the newest log file ended an operator, where the manual said that it would only be not ready. No data was harmed. |
| Cause | The survey of reports reads the log's tail all the time, and stops the node when it cannot. Before that fix it wrote the error down as damage. |
| Fix | The behaviour stays, and the manual now says so: the release promises that a failing disk stops a node with the error, and the service starts it again. |
| Test | None: only words changed. |
| Cost | A restart for each such error. |
| Tried and failed | Retrying was not built. A survey that fails halfway has already taken some records, and would take them twice. |

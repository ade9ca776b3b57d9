# A short or missing log file went unnoticed until the scrub reached it

| | |
|---|---|
| Found by | A model tester of the operator’s tools. |
| How it showed | After a backup was copied over a folder that was not empty, the operator was `ready` while it lacked reports. |
| Cause | A start read only the newest file. |
| Fix | It compares each file’s size with the next one’s name, and treats a gap as the scrub would. The reports around known damage are read before the node serves. |
| Test | `TestAShortOrMissingFileIsKnownAtTheStart` |
| Cost | A start opens every file once; not measured. |
| Tried and failed | Nothing. |

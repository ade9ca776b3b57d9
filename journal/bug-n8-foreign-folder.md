# An operator took over another network's archive

| | |
|---|---|
| Found by | Two model testers, of the operator's tools and of field failures. |
| How it showed | Started on a follower's folder of another network, an operator called the feed damaged, wrote its own log there and marked the folder. The follower then refused it. |
| Cause | Any folder without an `owner` file was taken for new. |
| Fix | Before it claims such a folder, an operator verifies the head of any feed in it against its genesis. A refused start also leaves the note of the last data folder as it was. |
| Test | `TestAnOperatorLeavesAloneTheFeedOfAnotherNetwork` |
| Cost | A first start on a follower's folder of the same network opens its archive twice. `start --check` does not read the log, so only the start refuses. |

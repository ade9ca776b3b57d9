# After an outage an operator fetched too few reports

| | |
|---|---|
| Found by | A model, with the property test of retention on 300 fresh seeds. |
| How it showed | In 9 seeds an operator with `retain` that came back left out 5 to 15 blocks of its window of reports. On real disks that would be about 4 MiB of them. |
| Cause | Its own blocks from before the outage share a stretch of the log with those after it, and the whole stretch was counted ahead of the newer blocks that it fetched. |
| Fix | Stretches and bundles are counted in the order of their first blocks. |
| Test | `TestOlderReportsTakeNoRoomFromThoseOfAnOutage` |
| Cost | The window may be one stretch longer. |
| Tried and failed | Nothing. |

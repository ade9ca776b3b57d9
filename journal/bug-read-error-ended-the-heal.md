# A read error at the upgrade ended the search for forgotten positions

| | |
|---|---|
| Found by | A model tester of the fixes to storage. |
| How it showed | The first start on an empty catalog of 87afc58 failed on a read, rightly. No later start searched again, and 64,550 positions on the disk were `lost`. |
| Cause | The search sealed tables as it went. Each moved the mark to a catalog of the new version, and closing the log made that durable. |
| Fix | The mark moves only when the upgrade has ended. The search also syncs as it goes, or by reading it would have passed the log's limit of 1 GiB at 200 million positions. |
| Test | `TestAReadErrorOnlyPutsOffTheSearchForThosePositions`, `TestTheSearchForThosePositionsSyncsAsItGoes` |
| Cost | A failed upgrade leaves its tables in the log, unused. |
| Tried and failed | Nothing. |

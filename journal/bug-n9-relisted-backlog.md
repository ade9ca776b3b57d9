# A restarted lane dropped its backlog

| | |
|---|---|
| Found by | A model tester of ordering. Two others found the doubling, and the same loss after a crash at a change of keys. |
| How it showed | Two of five operators admitted 150,000 transactions in an outage that outlasted their expiry. Up to 134,000 were never ordered, if one of the two had once had its disk replaced. |
| Cause | Such an operator restarts its lane at every start, and listed its backlog again with new stamps. The first segment's frontier then took the watermark past every expiry, before a cut had reached the rest. In the same place, each further start doubled the backlog (after eight, receipts took 28 s to resume), and a crash between two segments of the new chain lost its remainder. |
| Fix | Entries keep their stamps. Only the last chain is listed again, and a start finishes a relisting that was cut short. |
| Test | `TestABacklogOutlastsAnOutageAtAnOperatorWhoseDiskWasOnceReplaced`, `TestABacklogKeepsItsStampsThroughRestartsOfTheLane` |
| Cost | None seen: in 400 simulated runs, receipts resumed as soon as before. |
| Tried and failed | Keeping every stamp was ruled out by reading: peers store no segment that trails the watermark by 4 s. So those that it has passed move up to it. |

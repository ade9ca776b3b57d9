# A crash at a rotation dropped a backlog

| | |
|---|---|
| Found by | A model tester of the operators' tools. |
| How it showed | Three of five operators admitted a backlog in an outage, and all were killed as a rotation of every key was stored. Up to 71,000 transactions were never ordered. |
| Cause | A process that starts after the seam restarts its lane, which gave the backlog new stamps: the [same cause](bug-n9-relisted-backlog.md) as with a replaced disk. |
| Fix | That one's. With it the tester's script lost nothing in three runs that each listed about 70,000 again. |
| Test | `TestABacklogKeepsItsStampsThroughACrashAtARotation`, which fails with either half of that fix taken out. |
| Cost | None beyond that fix's. |
| Tried and failed | A simulated story of the whole fault, with a backlog of 66,560, passed without the fix too, and was dropped. |

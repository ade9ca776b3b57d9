# A restart forgot which of a bucket's objects were rotten

| | |
|---|---|
| Found by | A model tester, by reading. A test then showed it. |
| How it showed | After a restart, a node counted a corrupt object as history that it serves. `committee submit` relies on that count. |
| Cause | The ranges in doubt were only in memory. |
| Fix | They are stored in `entrusted`, and a volume is read before it ends a doubt. |
| Tried and failed | The first fix read such a volume only when mending. A second model tester found that an upload ended the doubt unread, on a disk that had been replaced, and `committee submit` then let the only sound copy leave. Both now go through `credible`. |
| Test | `TestARestartDoesNotCountWhatWasFoundRottenAsServed`, `TestAnUploadAfterARestartEndsNoDoubtUnread` |

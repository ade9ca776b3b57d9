# An archive lost reports at a kill, and said that all was well

| | |
|---|---|
| Found by | A model tester of operators' tools, on real processes, in 2 runs of 2. |
| How it showed | A follower with `--keep-reports` passed an audit from block 1. The operators pruned, and the follower was killed. It came back without 840 of 1,670 blocks, ready, with no error and every metric at 0. A follower whose upstream node keeps no reports looked just as well. |
| Cause | Reports were served from a draft that was sealed every 10 minutes, and a start deleted the draft. The metrics counted only blocks that had been damaged. |
| Fix | A follower writes a summary after each bundle, and syncs, before it serves the bundle. A start cuts the draft after its last whole summary and keeps it as a volume. The follower counts every block over 30 s old that it ought to hold: as missing, which makes it unready, or as lost once no upstream node has given it. Both are in its metrics and its status, and a loss is logged as an error. `TidewaterHistoryShort` now looks at an operator's pruned reports too, as no alert did. |
| Tests | `TestAFollowerKeepsEveryReportThroughPowerCuts`, `TestAFollowerThatGetsNoReportsSaysSo` and `TestWhatWasSecuredOfADraftOutlastsAFaultAtAnyStep`. |
| Rejected | Sealing after each round, which makes 17,000 files a day. Sealing more often than now only narrows the loss. Securing an operator's refill too: it is not ready until it seals, and thousands of small bundles would each rewrite the summary. Making a follower unready for what is lost: nothing but a new archive might ever end that, so like an operator with lost reports it stays ready. |
| Cost | One sync for each bundle, which is one in 5 s when the follower is current. Summaries of at most 6 kB each. A start reads the draft, which has at most 128 MiB. A new archive is ready only once it has the old reports. The format is unchanged: 0.7.0 reads such volumes, but deletes such a draft. |

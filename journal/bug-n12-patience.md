# Patience with leaders outlasted its cause

| | |
|---|---|
| Found by | Two model testers: one that checked recorded histories, and one that played a faulty operator. |
| How it showed | After a congestion, one slow leader kept every door shut for 46 s. One faulty operator that failed again and again stalled receipts for 9 s. |
| Cause | The limits doubled after any f+1 failures, whoever failed. A slow leader's own lag then kept them from being reset. |
| Fix | A round of failures needs f+1 different leaders. Each failure records the delay of the lanes, and is forgotten when that has halved. Once a view has made a block final, the limits stay within one doubling of what the delay accounts for. A dead operator's timeout, which never lapses, no longer shortens the wait for finality. |
| Test | `internal/core/consensus/backoff_test.go` |
| Cost | None in a healthy network. If votes are slow while lanes are prompt, leaders keep changing, though blocks become final: `TestBackoffOutlastsSlowVotesBesidePromptLanes`. |
| Rejected | A fixed cap below the 2 s at which doors shut: a network slower than that would never make a block final again. |
| Left | A live liar can always say that it wants to leave, which holds a leader to 750 ms for finality. At five operators one starved honest operator looks just the same. |

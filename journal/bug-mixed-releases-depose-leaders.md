# Mixed releases depose healthy leaders

**Found by** a model tester, before any release had the bug.

**How it showed.** Halfway through an upgrade, with a few slow links, up to eight old leaders were deposed in a row. A receipt took 3 s, and a light load was refused. In a simulation among 21 it was 13 leaders and 5.5 s.

**Cause.** Upgraded voters [demanded what f+1 tips acknowledge](what-a-cut-owes.md). A leader of 5e0f9c8c takes only what 2f+1 do, if it lacks a segment. We had thought that a rule for votes needs no edition.

**Fix.** Voters demand it from edition 7. Leaders always meet it.

**Cost.** Until its operators approve edition 7, a network keeps [the bug that the rule fixes](bug-liar-beside-a-laggard.md). Two cures for edition 6 were only argued. Stopping the frontier of a lane that cannot list misses a slow link, and halts ordering during a join with f dead. Counting upgraded peers needs a new message, and gains only the time between the last upgrade and the approval.

**Test.** `TestTheLastReleasesCutsAreValidUntilTheRulesChange`.

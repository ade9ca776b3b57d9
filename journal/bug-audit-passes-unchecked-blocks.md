# An audit said `complete` of blocks that it had not checked

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | `cat reports-*.bin` put block 1000 before block 200, and the audit passed with 785 of 901 blocks unchecked. `audit --last 5s` through an operator that was behind covered none of those 5 s. |
| Cause | Any block at or below the last was dropped as an overlap, even one below the file's first. The latest block was the nodes' median head, whether or not they were ready. |
| Fix | A saved block below the file's first fails the audit. If no ready node is at or below the median head, the report says `NOT CHECKED` of later blocks, and is not complete. With `--last` it then fails, and otherwise passes, so that a halted network can be audited. A saved file whose first blocks follow no checkpoint fails too, after its report. |
| Test | `TestSavedRangesAreCompleteOnlyIfAllOfThemIsChecked`, `TestAnAuditIsCompleteOnlyIfItCheckedAll`, `TestAnAuditTakesNoHeadForTheLatestUnlessAReadyNodeIsNoFurther` |
| Cost | None. |

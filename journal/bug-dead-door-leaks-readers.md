# A dead door's readers stayed in the core

| | |
|---|---|
| Found by | A model tester of doors. |
| How it showed | Each door that died with 200 readers left their goroutines and 50 MiB of pages in the core, for good. |
| Cause | Readers wait for room on the link, and a link that had ended kept its backlog. |
| Fix | A link that has ended takes nothing and has no backlog. |
| Test | `TestADoorThatTakesNothingLosesItsLinkAndHoldsNobodyUp` |
| Cost | None. |
| Tried and failed | Nothing. |

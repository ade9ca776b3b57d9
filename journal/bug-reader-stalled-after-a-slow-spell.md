# After a slow spell, one hung operator stalled a Go reader for as long

| | |
|---|---|
| Found by | A model tester of the fixes for slow lines, which caused it. |
| How it showed | After 35 s on slow lines, a reader that was current waited 35 s for an operator that hung, where it had waited 6.5 s. |
| Cause | The time allowed for pages grows on a slow line, was always waited out, and halved only once each time. |
| Fix | A stretched allowance ends as soon as the reader is current, and halves with each page that takes under a quarter of it. |
| Test | `TestASlowSpellLeavesNoLongWaitForAnOperatorThatWithholds` |
| Cost | A line that turns slow again must stretch it anew. |
| Tried and failed | Nothing. |

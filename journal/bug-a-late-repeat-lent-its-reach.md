# A late repeat lifted the mark of a call that refusals had ended

| | |
|---|---|
| Found by | A lead from reading [the fix for repeats](bug-a-repeat-hid-a-mark.md). It named TypeScript, and Go had the same mistake. |
| How it showed | All five operators refused a format 1 call, which then got a position by another way. Its caller sent it again 1.5 s later. The first receipt lacked `ReachedTooFew`. |
| Cause | The refused call took the reach of any later copy. |
| Fix | A copy counts for it only if its call was made by the entry's time. Python sends no format 1. |
| Test | `TestALateCopyLiftsNoMarkOfACallThatRefusalsHadEnded`, and one on real operators in `sdk/typescript/test/sequel.test.js`. |
| Cost | None. |

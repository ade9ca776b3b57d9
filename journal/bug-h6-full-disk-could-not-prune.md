# A full disk could not always be freed by setting `retain`

| | |
|---|---|
| Found by | Model testers of durability and of disks, from reading. |
| How it showed | Only in a test: a start that had appended anything, such as a new file’s header, deleted nothing and stopped for lack of space. |
| Cause | The first floor waited for a sync, though it follows from what was durable already. |
| Fix | It takes effect at once. Equal disks still fill together; operators refuse transactions before that. |
| Test | `TestAFullDiskIsPrunedThoughTheStartHasAppended`, `TestAFullDiskGivesUpNothingThatIsDue` |
| Cost | None. |
| Tried and failed | Nothing. |

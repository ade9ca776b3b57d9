# A failed read of the scrub’s or the reports’ index was taken for damage

| | |
|---|---|
| Found by | A model developer of storage, from reading. |
| How it showed | Only in tests: the start went on, forgot the known holes, and held them as whole until the next pass. |
| Cause | Both loaders treated every error alike. |
| Fix | Only a malformed record starts them over. Any other error ends the start. A survey’s read error was already safe. |
| Test | `TestAReadErrorAtAStartForgetsNoDamage`, `TestAReadErrorCostsNoReports` |
| Cost | None. |
| Tried and failed | Nothing. |

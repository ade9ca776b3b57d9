# The audit counted a dead call as load more than once

| | |
|---|---|
| Found by | A model, by reading. |
| How it showed | In a test, 600 expired calls that five lanes listed counted as 1,038. Load excuses a late lane, so an operator that held calls back could go unnamed. |
| Cause | 5b649aea let the ledger's list of ignored calls repeat one, which is quicker. The audit took its length. |
| Fix | The audit counts distinct references. The ledger's other reader only marks them. |
| Test | `TestADeadCallCountsOnceThoughEveryLaneListsIt` |
| Cost | One map entry for each ignored call, in the audit alone. |

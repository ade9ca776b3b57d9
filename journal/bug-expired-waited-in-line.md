# `expired` waited behind later expiries

| | |
|---|---|
| Found by | A model tester of the last changes. |
| How it showed | A Go client whose calls kept arriving expired was told so up to 4.1 s after the expiry, where the changelog says 2 s. |
| Cause | The client asks twice. A stream's fresh lookups stood in one queue, so the second question waited for a checkpoint that only those ahead of it needed. |
| Fix | They are taken in the order of their expiries. |
| Test | `TestAnExpiryThatTheFeedHasPassedIsAnsweredAheadOfOneThatItHasNot` |
| Cost | None. |

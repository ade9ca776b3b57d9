# The example order book filled a nonce twice

> **Partly replaced** by [Nonces for each key](nonces-for-each-key.md). Its nonce rule is gone.

| | |
|---|---|
| Found by | A model's outside review of release 87afc58. |
| How it showed | One order signed twice under one nonce was filled twice, and quotes that were ordered after their expiry were executed. |
| Cause | The sequencer orders every distinct ID, and leaves nonces and late quotes to the rollup. The example checked neither. |
| Fix | The book remembers each account's spent nonces within a bound, and skips what is ordered after its expiry (42c9e56). |
| Test | `TestANonceFillsOnce`, `TestAnOrderThatIsOrderedAfterItsExpiryIsNotExecuted` |
| Cost | Orders need rising nonces. |
| Tried and failed | Nothing. |

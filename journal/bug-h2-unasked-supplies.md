# One liar could freeze or fill the other operators

| | |
|---|---|
| Found by | A model reviewer of the code. |
| How it showed | A supply that nobody had asked for held the voting goroutine for 630 ms. False references under a good header took 217 MiB for 32 MiB sent. |
| Cause | Both were worked on before anything showed that they were wanted or true. |
| Fix | Already in [the rework](who-pays.md): a link reads no more than its peer was asked for, nothing enters the pool before the signed hash confirms it, and futile work is metered. |
| Test | `TestASupplyThatNobodyAskedForIsDropped`, `TestAPeerCannotFillThePoolWithWhatNoHeaderConfirms`, `TestALiarCannotFillMemoryWithLongBodies` |
| Cost | Not measured. |
| Tried and failed | Nothing. |

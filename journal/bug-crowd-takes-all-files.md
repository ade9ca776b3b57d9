# A reconnecting crowd took the files that the log needs

| | |
|---|---|
| Found by | A model tester of doors. |
| How it showed | With a limit of 256 files, 1,000 clients that reconnected together gave "too many open files". The operator did not stop. |
| Cause | A stream was not counted while it opened or after it was evicted, and both wait for a busy loop. One that was opening also held two descriptors. |
| Fix | A stream counts from its upgrade until its socket is closed, and closes its first descriptor before it waits. |
| Test | `TestStreamsThatWaitForABusyLoopCountAgainstTheFiles` |
| Cost | None measured. |
| Tried and failed | Nothing. |

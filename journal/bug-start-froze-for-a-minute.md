# A start froze for a minute

| | |
|---|---|
| Found by | A run of CI on busy cores. |
| How it showed | One operator of a test logged `configured`, then nothing for 60.0 s, then started. It did not answer `SIGTERM` meanwhile. |
| Cause | Nodes under `localnet` read standard input to learn of their parent's death, and the start forces a collection just after that read begins. In Go 1.26, a stop of the world can miss a goroutine that is entering a system call. It then waits for the runtime's monitor, which sleeps until the next timer, or for 60 s if there is none. A program of 20 lines that does only this froze for 60.007 s in 4 runs of 4, and in 0 of 4 with pipes that do not block. |
| Fix | Nodes and the lab's processes read that pipe through the poller. |
| Test | `TestANodeWatchesItsParentWithoutBlocking`. It checks the mechanism, since the freeze is too rare to wait for. |
| Cost | None. |
| Tried and failed | 22,000 plain starts did not freeze, and nor did a program with one reader for each collection. |

# Paused streams took kernel memory, and a split PROXY line ended its connection

| | |
|---|---|
| Found by | Model reviewers, by reading. |
| How it showed | A stream that was paused could fill its wide window, of some MiB, out of memory that peers' sockets share. A version 1 PROXY line that came in two pieces was refused. |
| Cause | No budget counted what the kernel had received. The library takes that line only from one read. |
| Fix | Each second the sweep asks the kernel what paused streams hold. Past 256 MiB it closes the heaviest streams of the heaviest addresses. The door waits for the whole line. |
| Test | `TestPausedStreamsCannotFillTheKernel`, `TestAPrefaceMayComeInPieces` |
| Cost | One system call a second for each paused stream. |
| Left | Behind a proxy that `trusted_proxies` does not list, all clients share one address's limits. A door that believed any header would let a direct client choose its address. The log names the setting. |

# HTTP connections took a door past its memory

| | |
|---|---|
| Found by | A model tester of doors. |
| How it showed | 7,000 TLS clients that made one call and kept the connection took a door with `memory` of 128 MiB to 190 MiB. |
| Cause | The limit on connections that are not streams was 16,384 whatever the memory, on top of the streams. |
| Fix | They share the streams' memory, and each counts as three. A sixteenth stays open to them at a full door. |
| Test | `TestCallersShareTheMemoryWithStreams` |
| Cost | A door of 512 MiB keeps at most 10,922 such connections, handshakes included, and 682 when it is full of streams. Past that the stillest is closed. |
| Tried and failed | Nothing. |

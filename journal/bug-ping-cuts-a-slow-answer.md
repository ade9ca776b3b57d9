# The gateway's ping cut a long answer

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | A wallet on a line of 1 MB/s asked for 18 MB of logs. Its WebSocket closed 5 s after a ping fell due. |
| Cause | The library lets a ping wait 5 s for the frame that is being written, and an answer was one frame. A pong to the wallet's own ping failed in the same way. |
| Fix | Long answers go in frames of 64 KiB. A ping that could not be written is no fault, since the answer has its own time limit. |
| Left | A line that takes no byte for 5 s while a ping or pong is being written is still closed. |
| Test | `TestPingsCutNoLongAnswer` |

# An idle client is stranded if all operators move at once

| | |
|---|---|
| Found by | A model, while it mended [the idle follower](bug-idle-follower-misses-handover.md). |
| How it showed | In a test only. All operators serve a handover for a second and then leave their addresses. A client that sent and read nothing meanwhile never finds them. |
| Cause | A client asks for a handover only when a certificate needs it, or when it has work and more than f operators are gone. By then nobody is left to ask. |
| Fix | **None.** Moving at most f at a time avoids it, and a genesis file with the handover ends it. |
| Test | `TestAnIdleClientFindsOperatorsThatAllMoveAtOnce`, expected to fail. It uses the Go client and stand-ins for operators. A client that asks in that second does find them. |
| Cost | None. |
| Tried and failed | Nothing was built. Heartbeats could name the epoch, which changes the wire format. |

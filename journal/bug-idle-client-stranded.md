# An idle client was stranded if all operators move at once

| | |
|---|---|
| Found by | A model, while it mended [the idle follower](bug-idle-follower-misses-handover.md). |
| How it showed | In a test only. All operators serve a handover for a second and then leave their addresses. A client that sent and read nothing meanwhile never finds them. |
| Also | A model tester found that a new TypeScript client could not connect once all but f of the addresses in its genesis had been replaced. |
| Cause | A client asks for a handover only when a certificate needs it, or when it has work and more than f operators are gone. By then nobody is left to ask. |
| Fix | When a committee changes a client URL, doors send every quiet stream a Moved frame, and each new one too. Both clients then fetch the handovers from that node. The desk tells its doors the epoch, so the door link's State has one more field. |
| Test | `TestAnIdleClientFindsOperatorsThatAllMoveAtOnce`, `TestAQuietStreamIsToldWhenOperatorsMove`, and `committee.test.js` on real processes. |
| Cost | At such a change, every connected client makes up to one call to each operator. Not measured. |
| No fix is possible | For a client that is offline until every address that it knows has gone. It needs a newer genesis file. |
| Not chosen | Announcing every epoch: a crowd would fetch handovers all at once for a mere rotation of keys. |

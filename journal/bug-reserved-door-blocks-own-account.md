# One stray transaction shut a maker out of its reserved door

| | |
|---|---|
| Found by | A model tester of doors. |
| How it showed | After one transaction of an account that was not listed, 45 of a maker's next 50 calls failed or took over 1 s. |
| Cause | The door closed the stream and refused nothing, so the client came back and sent it again until it expired. |
| Fix | The door refuses just those transactions, unchecked, as `rate_limited`, and charges their connection. |
| Test | `TestTrapAStrangerCannotUseAReservedDoor` |
| Cost | A reserved door copies each frame once more, and a stranger keeps its stream. Not measured. |
| Tried and failed | Nothing. |

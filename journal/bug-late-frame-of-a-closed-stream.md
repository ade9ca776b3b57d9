# A late frame of a closed stream was passed by the next

> **Replaced** by [Nodes keep no order for format 1](no-order-in-nodes.md).

| | |
|---|---|
| Found by | A model tester of the doors, in [the fix for stalls](bug-a-stall-lists-out-of-turn.md). |
| How it showed | All doors were paused for 1.5 s. A client left its door and sent its calls again, and a later call took the lower position. |
| Cause | The lane's refusal recalls the stream's later frames, but did not if the stream had closed. So of a paused door's backlog the late frames were refused, and the next ones listed. |
| Fix | Once the lane refuses a frame of a closed ordered stream, nothing more of that stream is listed. |
| Test | `TestTheBackendsRefusalRecallsWhatIsOnItsWayThoughTheStreamHasClosed` |
| Cost | None that shows: the client sends those calls again. |

# Counting reads

This replaces the rule of [the mark of reaching too few](bug-wrong-marks-of-too-few.md).

## The problem

A receipt is marked `ReachedTooFew` unless all but f operators got the call from its client. In 0.6.0, any Head that came after the call counted as a confirmation. But a door sends heartbeats while it reads nothing, so two of five operators could miss a call with no mark (`TestAHeartbeatConfirmsNoUnreadCall`). A node that had lately said that it was overloaded counted unasked, just when doors stop reading. So did the node that gave the receipt.

## Options

| Option | Verdict |
|---|---|
| Tell a probe's Head from a heartbeat by its time | A heartbeat can be on its way already. |
| A WebSocket ping behind the call | It works on old doors, but a browser cannot ping, and it shows neither admission nor refusal. Not built. |
| Acknowledge each ID | 32 bytes for each call from each operator. Not built. |
| **A count of frames, with each Head** | Chosen. It is one number, and released clients skip the frame. |

## Traps

Each has a test in `client/sender/reach_test.go`.

- A refusal can come after the receipt and before the count. The client had forgotten the ID by then, so it now keeps those whose mark is open.
- A call that a node reads after its expiry is counted, and refused only once the feed has passed that. A client that judged by the count's time would mark calls with short lives falsely, so the node names it at once in a Late frame.
- A count belongs to one connection. What it covered is settled as that connection ends, or a later count would confirm a lost frame.
- A copy that was not yet written counted as sent. It now counts only if the position is older than the call, as a repeat's is.
- A bundle is counted while it waits for its predecessor. So a node that refuses a bundle misses all that were sent behind it before it ended. That can mark a cancel whose own order was admitted, if more than f nodes refused a later bundle of its Stream.
- A refused call that all admitted on a second try was marked falsely, since its sequel knew only the first copy.

## Operators of 0.6.0

They send no count, which a client sees in their greeting. Keeping the old guess for them would keep the bug. So they count as missed, with no wait, and every receipt is marked while more than f are old. Operators upgrade first, and then programs that act on the mark. `tidewater submit` names the old operators in its warning.

## Cost

A light client's probe now also goes to the node that it asks for the receipt. In an overload it sends none with the call, but the receipt now waits for one, which takes a round trip. That was not measured with a crowd.

# One operator or a slow line held, starved or ended a reader

| | |
|---|---|
| Found by | Model testers of the Go client, of the TypeScript client, and of odd set-ups. |
| How it showed | A liar kept a follower 4 s behind, and TypeScript's `follow` at a trickle. Neither client got a page over a line of 256 to 400 kbit/s. A new follower ended with `pruned` before four operators that had the position answered. |
| Cause | The node that was judged chose its own allowance: by its round trip, by a slow greeting, or by overflowing the stream. A page had a fixed time to arrive. Nodes that were not yet connected counted as absent. |
| Fix | No allowance depends on the node alone, and connecting counts. The time for a page doubles up to over six minutes once f+1 nodes have run out of it. A reader that stays behind takes the nearest f+1 in turns. `pruned` needs every node, or all but f and 30 s. A Go lookup takes `not_found` and `pruned` only from f+1. A TypeScript lookup waits neither for the last f nor for a check that a node holds up. A slow lookup probes the doors, so that an idle client leaves one that hangs. |
| Test | `client/follow_time_test.go` and `sdk/typescript/test/follow.test.js`, on simulated time, and `TestOneOperatorCannotSayThatThereIsNoReceipt` |
| Cost | A long replay changes node every 6 s; the loss of speed was not measured. With a node down, `pruned` comes after 30 s. At 256 kbit/s the first page came after 21 s. |
| Rejected | Counting bytes as progress: a liar can drip them, and a browser does not show them. |
| Already fixed | The lookup that outlived its signal under Node's `fetch`, and Chromium's delay after a dead operator. |

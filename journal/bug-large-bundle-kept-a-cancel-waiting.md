# A hung connection kept a cancel waiting while a large bundle was open

| | |
|---|---|
| Found by | What [the fix for thin lines](bug-cancel-cuts-a-thin-line.md) left open. |
| How it showed | Five real operators paused for 600 ms. Six Go makers, 250 ms away, had just sent 100 kB each, and lost their connections unseen. Takers passed 12 of 12 cancels, by up to 5.8 s. |
| Cause | A new connection took the old one's place, and began its frame again. So a client had to guess whether a silent one was hung or slow, and waited for up to 3 s, or 9 s in an overload. |
| Fix | In Go, TypeScript and Python the silent connection stays. After a second, a **side** connection carries only the cancels, and brings their receipts and proofs of never. Another takes its place if that hangs too. The guess at the line is gone. The C library uses the Go client. The same run then gave 0 of 12. |
| Test | `TestACancelGoesFirstThoughItsConnectionsHangBehindALargeBundle`, `TestACancelWaitsNoLongerBehindALargeFrameAndLeavesItsConnectionAlone`, and twins of the second in TypeScript and Python. |
| Cost | A client has a second connection to each silent node. On a thin line, a large bundle of cancels goes twice. Other calls wait for a hung connection's own deadline, as in 0.7.0. A cancel that came only by a side is marked `ReachedTooFew`, since no Tally confirms it. |

On an uplink of 100 kB/s to five real operators, a cancel behind 50 kB of quotes took 1.5 s, where it had taken 2.8 s. Behind 90 kB it took 1.5 s, against 8.7 s. The quotes took as long as before.

But 50 kB of cancels took 14.2 s, against 2.8 s, since each new side began them again. So what a side has fallen silent with now rests for 3 s, which alone gave 10.1 s. The first connection then also gets twice its time, having shared the line. Together that gives 4.3 s.

| Other design (only argued) | Why not |
|---|---|
| A door speaks while it reads a frame | A proxy that ends TLS passes on whole records of 16 kB, and operators of 0.7.0 would stay silent. |
| Replace the connection after a second, and send cancels first | A maker that keeps cancelling would never finish a large frame. |
| Post the cancel over HTTP | A cancel of 500 ms has expired by then, and its maker needs the proof. |

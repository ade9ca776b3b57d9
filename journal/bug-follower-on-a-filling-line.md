# A follower on a line that slowly filled denied old receipts

| | |
|---|---|
| Found by | A model tester of the answers that clients get. |
| How it showed | With the delay growing by 0.17 to 0.5 s a second, and somebody trading through it, it said `ready` and `not_found` for receipts up to 4.1 s old. |
| Cause | Any Head passed for the answer to the open probe, though a trading stream gets heartbeats that were made long before. The best reading of the upstream's clock was forgotten after 32 Heads. |
| Fix | A Head is at least as old as the last ping's round trip, which `Status` renews every 2 s. The best reading is kept for as long as that round trip explains why later ones are worse. |
| Test | `TestALineThatSlowlyFillsDoesNotPassForAShortOne` and `TestStatusKeepsTheRoundTripCurrent`. The tester's script saw no denial in 60 lookups. |
| Cost | A ping to each upstream every 2 s. One slow ping makes Heads seem that old until the next; not measured. |
| Rejected | Letting the best reading decay at a clock's drift: a clock set back would keep the follower behind for hours. |

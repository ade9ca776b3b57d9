# A burst on slow links keeps others waiting

| | |
|---|---|
| Found by | A model, while it mended [the stranded lane](bug-n11-unfetchable-segment.md). |
| How it showed | With one of five dead and links of 20 Mbit/s, 65 MB through one operator made others wait up to 10 s. Promise 4 allows 5. |
| Cause | Up to 2 MiB of bodies went with segments and 512 KiB in supplies, whatever the link, and a lane that the watermark needed waited behind them. And late answers raised a peer's expected delay without limit, so a node waited seconds for a body whose holder had dropped the request after one. |
| Fix | **In part.** Both amounts follow what each link's confirmations show that it carries, and the expected delay stops at the holder's memory. |
| Test | `TestABurstOnSlowLinksKeepsNoBystanderWaiting`, `TestALinksRoomFollowsItsRateAndNotItsDelay`, `TestLateAnswersDoNotMakeAWantOutwaitItsHoldersMemory`. In six simulated runs of 10 MB forwarded in large frames, the longest wait fell from 4.2 s or more to 2.1 s at most on links of 4 Mbit/s, and from 10.2 to 10.9 s to 3.5 to 5.6 s on 1.6 Mbit/s. In small frames it still reached 7.2 s there. |
| Cost | A new connection takes two or three round trips to reach its full window. Until its links have carried long supplies, an operator sends only 256 KiB of forwarded bodies with its segments, and the rest take a round trip more. Not measured at full load. |
| Tried and failed | Serving first the bodies that a block waits for, and asking for segments less often, changed nothing. Timing each supply alone was dropped before a run under load, since a busy operator would pass for a slow link. Refusing at the door was not built: these bursts are all admitted before the first confirmation comes. |
| Left | A burst that reaches all live operators but one takes positions at once, and the last must fetch it before anything later is final: `TestABurstThatMissesANeededOperatorKeepsNoBystanderWaiting`. No operator can know for a round trip that a peer lacks a frame. On the slowest links, the sweep at each checkpoint also asks for all that is pending at once. |

## Why fetching cannot cure what is left

The test's burst is 10.5 MB, and each link carries 200 kB/s. The fourth operator has three links, so the bodies need 17 s at best. It must store them before it commits, or promise 1 fails. The bystander comes later in the order, and the feed has no gaps.

So only admission can cure it: an operator would have to admit no more bytes in a round trip than its slowest needed peer can fetch in 5 s. It cannot know that rate until the link has been full. A fixed limit of 3 MB a round trip would refuse honest bursts on fast links. That was not built.

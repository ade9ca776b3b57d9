# One account's order through a restart of every operator

> **Replaced** by [Nodes keep no order for format 1](no-order-in-nodes.md).

**Problem.** A model tester had eight Go clients, of one account each, send 3,000 tx/s to five operators on two cores. Five times the operators all hung, were killed and came back.
Up to 3,476 of about 90,000 calls were then ordered behind a later call of their account. Both calls had receipts, and nobody lied.

## Tracing it

A copy of the operator logged every frame that arrived, and every listing with its path, account and nonces. A script found the first lane that had a pair the wrong way round.
Nearly all came in the first seconds after a start, when the clients' replay overloads the operators and its oldest calls are about to expire.

The order holds if no lane lists a call before an earlier one that can still be ordered. Six things broke that.

| | Cause | Fix | Test |
|---|---|---|---|
| 1 | A client released a call whose replay most operators refused, though the call was still open. The last operator had it listed or waiting. | It is sent again after that second, and released only with its outcome. | `TestWhatAllRefuseAfterALostCopyIsSentAgainAndNotReleased` |
| 2 | One operator read a call just before its expiry. The others held the stream for only 250 ms more, or were never sent the call. | A call that was written anywhere goes everywhere. Its refusal stands until a final block has passed the expiry, and the relay has worked through that block's cut. | `TestACallThatExpiresInABlackoutIsNotPassed` |
| 3 | A resent copy took a turn behind the stream's waiting frames. When it was relayed, the defence against liars listed all of those first. | Nothing goes ahead of a resent copy. The desk knows one by its mark, and the replica by its stream. | `TestACallThatIsSentAgainTakesNoTurnBehindLaterOnes`, `TestASecondCopyOfAFrameBringsNoLaterCallForward` |
| 4 | A call that was refused for having waited held its place for only 1.5 s. Its resend came later. | It holds its place like any other. A stream that releases nothing is ended, since it would be refused for ever. | `TestACallThatHasWaitedInVainKeepsItsPlaceAfterItsCauseExpires` |
| 5 | What f+1 lanes list is relayed past the lanes' lines. If a segment came late, the later call got there first. | A listing counts only once no earlier segment of its lane is missing. Bodies are still fetched at once. | `TestWhatFPlusOneLanesListKeepsItsOrderThoughASegmentIsLate` |
| 6 | What one lane listed alone used up its tries before the first new block. | Those tries do not count. | `TestARelayKeepsItsTurnUntilTheFirstBlockAfterAnOutage` |

The traces showed 1 to 3 directly. They only fit 4 and 5, which the tests then reproduced. I found 6 by reading. Each test failed without its fix, but for that of 4, which was not tried so.
The TypeScript client has the same two changes, each with a test. It was not run through restarts under load.

## What each step gained

The machine was busy, and other changes to overloads came in between.

| Build | Calls passed, in each run |
|---|---|
| 5c5849b | 601; 1,088; 3,476 |
| No release of an open call, and no resend | 112; 435; 820 |
| Fixes 1, 2 and 6 | 588; 2,920; 3,574 |
| The same, with the defence of cause 3 switched off | 0; 0; 60 |
| Fix 4, and 3 for a copy whose mark stands | 0; 0; 16 |
| 3 for a third copy too | 0 in five runs; 132 |
| 3 for a copy with no mark too | 0 in five runs; 116 |
| Fix 5 | 0 in all nine runs |

## A seventh cause

The check later failed now and then. In each failing run that was traced, the relay of one call that had expired about 2 s before brought later calls into the lane, past refused ones.
That is cause 3 again. The desk had no mark left for the replayed copy, and the replica had not seen the first one. So the copy got a turn behind the waiting frames.

Now a frame that can no longer be ordered takes no turn, and a liar gains nothing by listing such a frame. The test is `TestACopyWhoseMarkHasLapsedTakesNoTurnBehindLaterCalls`.

| Build, with tracing | Runs | Failed | Runs in which a relay brought later calls forward |
|---|---|---|---|
| c31c116 | 12 | 1 | 1 |
| 0330ebe | 12 | 2 | 5 |
| 0330ebe with the fix | 18 | 0 | 0 |

Each run had two cores of a busy machine, whose load varied. So the runs do not show whether the changes after c31c116 made it more likely. I had suspected a slow relay, and no trace showed one as the cause.

## Cost

I compared e998424 with a copy that had most of the fixes taken out, on the first 9 s of a surge to 100,000 tx/s. Five operators had a core each, and the checker was on. These are nine runs each.

| Fixes | Receipts a second, median | Range |
|---|---|---|
| Out | 36,800 | 27,100 to 44,400 |
| Only the client's | 39,300 | 27,200 to 48,600 |
| Only the operator's | 41,000 | 36,000 to 48,100 |
| All | 39,000 | 35,200 to 47,100 |

No cost shows, but the noise could hide one of 5%. On a busy machine, three pairs of longer runs gave 37,100, 70,000 and 71,200 with the fixes, against 78,000, 88,200 and 60,700 without.
Two quiet pairs on the first machine gave 40,100 and 41,900 against 46,500 in that phase, and 45,800 against 40,000 at twice the offer. Those led me to the nine runs.

A call that reaches every operator too late now holds its stream for the feed's lag, in place of 250 ms. A liar that withholds bodies can add 600 ms to that.

## Ruled out

- Not replaying what is about to expire. A copy from before the outage may be in a log, and no margin covers an operator that reads late.
- Ending the earlier call with an error. It is ordered late all the same.
- Leaving a segment unread until the one before it comes. A client could then add a round trip to a relay, which widens a liar's tilt.
- A counter in each run, for fix 5. It made a run 136 bytes, so a table holds only the runs that lie beyond a gap.

## Wrong guesses

- The tester suspected the sweep and the relay. The sweep had a part in 25 of 67,000 misplaced listings, and the relay mostly copied another lane's order.
- I expected fixes 1 and 2 to end it. They made it worse, since more resends fed cause 3.
- I blamed the relay of an operator that trails, which skips segments. No swap that I traced came from it.

## Left

- A call that all but f refuse still ends as refused, and [can be ordered late](bug-refused-then-ordered-late.md). That was hundreds of calls in each run, and up to about 1,700.
- An expired call is passed if its relay takes over 600 ms from the final block, as when its only holder starts late. Any longer wait would be a liar's to use.
- An operator that trails or joins can relay a pair the wrong way round. To read the skipped segments afterwards would add work just when it is behind.
- Several thousand calls of each run end as overtaken, and are never ordered. Those that I looked at had expired in the backlog.

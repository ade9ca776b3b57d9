# One lying upstream made a follower deny receipts

> **Partly replaced** by [Signed clocks date a reader's certificates](signed-clocks.md). The empty call is gone.

A model tester listed this at 5e0f9c8c, by reading. Heads are unsigned. So a node named with `--via` could withhold the feed and say that it was current, and the follower then said `ready` and `not_found` for receipted calls.

## The fix

Operators certify blocks even on an idle feed, and a liar cannot make certificates. A follower with named upstreams now keeps the best lead that the certified time has had over its stopwatch. It says `behind` once the newest certificate is 2.75 s worse than that, whatever the Heads say. The lead falls by 1 s in 50, so that clocks may drift.

[An earlier fix](bug-n24-stale-followers.md) rejected dating certificates, because that needs a true wall clock. Their pace needs only a stopwatch.

`TestAnUpstreamThatWithholdsTheFeedMakesItDenyNothing` shows it.

## What that fix broke, and left

A model reader found that after the agreed time lost a minute, as when all operators freeze with their clocks, such a follower was behind for 50 minutes. So was the rollup's gateway, which had a second copy of the logic. A liar could still hold a follower at a steady distance from its start, slow it by 2%, give it no certificate at all, or give new certificates with only some of their entries.

A stopwatch cannot tell a network that lost a minute from an upstream that withheld one. A wall clock cannot tell an upstream that always trailed from its own error. Only a signature over something new can.

| Option | Verdict |
|---|---|
| Forgive faster | A liar need only wait that long. |
| Ask the operators directly | `--via` is for machines that may not, or cannot. |
| A new signed answer with a nonce | An operator as the only upstream gives one signature, and older nodes give none. |
| Have an empty call ordered | Chosen. It passes through every relay and release, and a quorum signs it. |

`internal/recency` is now the one clock of both programs. It starts from the wall clock and never slows. A receipt sets it back, to the receipt's time at the moment of sending, so a relay that delays the call gains nothing. The follower counts a certificate only once it has all its positions, and asks for one where the feed brings none.

**Cost.** One position for each doubt, and at most one every 5 s while a trailing upstream passes calls on. Before a network takes bundles, an idle follower asks for a certificate about once a second.

**Tests.** `TestOnlyAReceiptSetsTheClockBack`, `TestAFeedThatSeemsOldIsCurrentOnlyOnceACallIsOrdered` and `TestAnUpstreamThatGivesNoCertificateMakesItDenyNothing`.

A model tester then found that a reserved door refuses the call, so a follower behind only that stayed behind if its clock was fast. The clock now follows a wall clock that is mended, and the log names the lead and the refusal. Believing a refusal would let any liar refuse.

A reserved door now takes that one call from strangers: forwarded, empty and with nonce 0, once a second from a connection and 16 times from all. `TestAFastWallClockIsSetThroughAReservedDoor` and `TestAReservedDoorTakesOnlyAFewClockChecks` show it.

## A slow wall clock

A follower whose wall clock was slow took its time from its upstream's certificates, so a liar could hold it behind by anything up to that error. Now a certificate from over 1 s after the wall clock shows that clock to be wrong. The follower says `behind` until a receipt sets its time, which may move forward too. The tests are `TestASlowWallClockHidesNoOldFeed` and `TestASlowWallClockIsSetByACall`.

A model tester then mended the slow clock, and the follower took that as backing for a time that still came from its upstream. It now needs a receipt whenever its time and its wall clock are over 1 s apart, either way (`TestAMendedWallClockHidesNoOldFeed`).

**Cost.** A follower with a slow clock now needs its call ordered, as one with a fast clock did. A model tester saw one stay `behind` through an overload that shed that call. Strangers can also use up a reserved door's 16 a second. `TestOthersCannotKeepAFollowerFromCheckingItsClock` shows both, and is expected to fail. Mending the clock ends the wait.

**Left.** A liar that trails from the follower's start by about the clock's error gives no such sign (`TestAnUpstreamThatTrailsByJustTheClocksErrorIsFoundOut`, expected to fail). Neither cure was built:

| Cure | Why not |
|---|---|
| A call at every start | Followers with true clocks would write to the feed, which the outside checker counts as a fault. They could not start behind a reserved door of the last release, and only by luck in an overload. |
| Operators sign their time over a nonce | It is a new protocol, which released operators do not answer. It also needs 2f+1 answers through one relay, or one liar's time would keep the follower behind. |

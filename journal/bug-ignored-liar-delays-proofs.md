# A liar that only the leader ignores delays proofs of never

**This is open.** Simulator seed 6 began to show it when [postdating](postdating.md) was removed, which moved its timing. It is an expected failure, with the same seed and limit. The run stops there, so its later checks are not made.

## What happens

Five operators have a tick of 100 ms, and links of up to 99 ms.

1. The liar gives the leader a badly signed bundle, so the leader alone puts its lane Out.
2. The others still acknowledge that lane, so each cut owes it. The leader drops the author's copies, and must fetch them once f+1 acknowledge them. It then proposes nothing for 300 to 500 ms, about once a second.
3. A block counts for at most 200 ms. So a grace period of 1 s took 1.5 s, and a unit's grace lasts up to two of those.

A call that was never sent then had no proof 3 s after its expiry. Release 0.6.0 has the same rules for fetching and for counting, but I did not show the delay there.

## Cures

| Idea | Result |
|---|---|
| Fetch an Out lane's segments without the 40 ms of patience | The proof was still late. Not committed. |
| The leader keeps an Out lane's own copies, unread, until f+1 acknowledge them | Not built. It ends the stalls, and needs a bound on what a liar can make it hold. |
| Count the grace in quarters, so that it lasts 1 to 1.25 s | Not built. It changes the rules and the checkpoint. |

# A follower could leave calls out of FollowAccount, unnoticed

It was [a known limit](account-filter.md), which a model that swept the documents listed as a wrong answer. A model tester's faulty line then made one reader miss 23 calls.

**Cause.** Each call was proven, but a page's `next` was the follower's word.

**Fix.** In all three clients the reader now takes the account's selections, and asks `/v1/calls` only for the receipts of the calls that they name. A follower that skips one has given a false proof.

**Cost.** Five operators, a follower and the Go readers shared four cores. There were 50 calls a second for 10 s. Each row is one run, from a throwaway program, and every call came.

| Readers | Version | p50 | p99 | The follower's processor time |
|---|---|---|---|---|
| 100 | Before | 21 ms | 131 ms | 1.1 s |
| 100 | After | 87 ms | 145 ms | 1.4 s |
| 2,000 | Before | 21 ms | 48 ms | 2.2 s |
| 2,000 | After | 122 ms | 442 ms | 8.3 s |

An idle reader made a request every 10 s, and now makes ten a second while the feed grows. Passing over 3 million positions took 2.2 s, and costs f+1 operators work, where the index needed no scan. The reader also waits while operators are out of reach. A program that prefers the old trade can call `/v1/calls` itself.

**Not built.**

| Design | Why not |
|---|---|
| Deliver at once, and check by selections afterwards | The program has saved a false `next` by then, and operators do the same work. |
| Prove only what comes after the reader starts | The gap after each restart stays open. |
| Compare several followers | It does nothing for a reader that names one. |
| Wait at `/v1/calls`, and catch up by selections | It saves requests but no excerpts, and puts the catching up before each call. |

**Tests.** `TestAnAccountIsFollowedPastUselessNodesAndAFollowerThatStops`, and its twins in TypeScript's `follower.test.js` and Python's `test_network.py`, now have a follower that omits a call.

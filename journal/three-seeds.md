# Three seeds, and what lay behind them

**Problem.** [Three of 100,000 seeds](independent-check-2.md#a-hundred-thousand-seeds) missed promise 4's 5 s. Each was replayed at d65f36f with every wish, timeout,
request and verdict in the trace. They had four causes, and each cause now has a test that needs no seed.

| Seed | Cause | Cure |
|---|---|---|
| 1080181 | A liar asked one operator for a renewal and showed it a timeout. With its own wish that made f+1, so it left alone. It then took itself and the liar for a change of view under way, and waited 4.5 s before it asked to come back. | It waits only for 2f+1 (ad6e616). See also below. |
| 1004905 | A new leader built on 44 blocks that two of five had never seen. Their prepares in a later view passed for prepares of those. | A prepare counts only in its own view (ad6e616). |
| | The two then fetched a liar's lane at one round trip a block. Requests reached 256 heights ahead, and each restart of a lane jumps further than that. | Ahead by count, not by height (83d35f9). |
| 1007815 | Only the last peer to answer had seen what an old disk lacked, so its operator forked its lane and was put out for a minute. It held the proof, and still admitted for 2 s. | It is not ready during its own term (40d83c6, 4a85717). |

The fork itself remains. To restart the lane at every start would prevent it, but gives all that is pending new stamps after every blackout. To treat the proof as a stale disk
would halt a network that has lost f more, at a moment that a liar chooses. Neither was built.

**Wrong guesses.** The wrong clocks of 1004905 had nothing to do with it: with a liar about, the simulator played only the liar's. And my first cure for 1007815 went by the operator's
grade, which gives way when few lanes seem current, as they do just after a start.

## The attack behind 1080181

The seed's liar did it once, by chance. A scripted one does it whenever it can, and the first cure did not stop that. Liars have 2f renewals to ask of each operator, and
their victim has two with which to come back. After that honest leaders are blamed in turn, and the limits double.

| Longest pause, in consensus's own simulation | Before | After |
|---|---|---|
| Liars make operators leave alone for 45 s; n = 5, 9, 13 | 5.8, 27.7, 44.3 s | 20 ms, with no change of view |
| Liars spend each operator's ration in turn; n = 9 | 1.6 s, until the rations ran out | Under 0.3 s |
| Five lying leaders in a row ask for renewals; n = 21 | 5.4 s, with the other cures in | 3.8 s |
| The leader and four more die in silence | 598 ms | **639 ms** |
| The same, and their connections close | 400 ms | 394 ms |
| Five lying leaders after three partitions | 4.47 s | **4.62 s** |

| Option | |
|---|---|
| Grant the victim its renewal for free | Not built. The leader is blamed before the victim asks, so the limits would still double. |
| Pass a liar's signed request on to all | Not built. Rations that differ by a moment leave the same hole. |
| **Wish on f+1, and time out on 2f+1** (56c0e76) | This is Bracha's rule. If one honest operator times out, f+1 honest ones have wished aloud, and all follow. |
| The same, but an operator that itself blames the leader times out on f+1 | Not built. It should win back the 41 ms, but a lying leader could again make operators leave alone. |

One operator's grant and f liars still renew a view, so the liars' ration is really one for each honest operator. A renewal therefore waits until all that the last one held up is final (11c4b34).
My first rule asked only for a final block in the renewed view, which a lying leader meets with an empty one. Liars can still cause about f(3f+1) renewals a minute, of about 0.3 s each.

## The search

Scenarios were drawn as usual and then bent: every one given f lying twins; those and a laggard until the storm ends; or a disk 50 to 600 ms old, swapped while its peers are away.
Each ran through the storm and the calm. The figure is the longest that the feed trailed in the calm.

| Bias | At | Seeds | Failed | p99 | Longest |
|---|---|---|---|---|---|
| Liars | 40d83c6 | 3,000 | 0 | 2.3 s | 3.8 s |
| An old disk | 40d83c6 | 3,000 | 0 | 2.0 s | 3.1 s |
| Liars and a laggard | 40d83c6 | 3,600 | 0 | 2.6 s | 3.7 s |
| The same | 11c4b34 | 3,000 | 0 | 2.5 s | 3.8 s |

The search was not run on the code before the cures, so it does not show that it would have found them. The 100,000 were not run again.

The scripted liars above found far more than these did. A random liar seldom does the same thing twice.

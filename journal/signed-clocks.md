# Signed clocks date a reader's certificates

This replaces the empty call of [bug-lying-upstream.md](bug-lying-upstream.md). A check now [holds only for the reader's limit](bug-step-hides-a-trailing-upstream.md), which closes most of the first item under "Left".

**Problem.** A follower with `--via` dated certificates by its wall clock, and asked for proof only when that disagreed with the feed.
An upstream that trailed by just the clock's error raised no doubt, so the follower denied receipts as `ready`. An expected failure showed it.
The proof was an empty call, which took a position, and which an overload or 16 strangers at a reserved door could get refused.

**Decision.** The wall clock has no part any more. A reader makes a nonce, and takes the median of 2f+1 clocks that operators sign over it.
It dates that median at the moment when it made the nonce, so it has an upper bound on the time. With no such bound under a minute old, it is behind.

| Option | Verdict |
|---|---|
| An empty call at every start | Tried before this change. It passed the test and broke at least five others. It takes positions, and admission can refuse it. |
| Fall back on the wall clock if the upstream gives no clocks | Not built. Any stale upstream could then claim to be 0.6.0. Certificates do not show the edition, so the seam cannot end the fallback either. The price is that followers with `--via`, and gateways, upgrade after their upstreams and 2f+1 operators. |
| The latest of f+1 clocks | Safe, but one liar keeps every reader behind. |
| A signature for each asker, with a limit | Strangers fill any limit, which was the second bug. |
| One signature for a tree of nonces, at every hop, as in Roughtime | Taken. An operator signs at most 20 times a second, and a node asks onward four times a second, whatever the crowd. |
| Frames on the stream, beside statements of never | Not built. It needs a frame in each direction through door and desk. An HTTP call reaches the desk as it is. Operators ask each other by the same addresses as for statements. |
| Keep only the newest check | One request that waits 3 s would make a current follower behind. It keeps the tightest of the last minute, unless a later clock or certificate disproves that. |

## Traps

- My first rounds mixed all askers, and passed the greatest `hops` on. A liar could then pad its clock to the most steps that the relay takes, and the next follower would refuse the relay's whole answer. Rounds are now kept apart by `hops`, and a clock with steps to spare is dropped.
- `hops` also ends a nonce's way round a ring of followers.
- An operator that is behind signs nothing, since after a pause it may not have checked its clock.
- Retired keys count for nothing. A reader that lacks the handover cannot verify the new keys, and so is behind.

## Check

Five operators, one of them dead, and a chain of four followers shared three cores. For a minute, 42 threads asked every upstream node for clocks, 19,802 times in all. No follower was behind in any of 300 looks. That is one run, with no added delay.

## Left

- If the operators' clocks step forward, or the reader's stopwatch stands still, an upstream that also withholds clocks can hide that much for up to a minute.
- A check overstates the time by the nonce's way to the operators. Under a crowd that is up to 250 ms a hop.
- Reserved doors still take the empty call, since 0.6.0's followers and gateways need it when their clocks are wrong.

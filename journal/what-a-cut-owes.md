# What a cut owes

## The problem

A cut owed each lane what 2f+1 of its tips at or above the watermark acknowledged. A lying leader picks those n-f tips, and only 2f+1 need be honest. So one honest tip with stale acks [let it hide f lanes](bug-liar-beside-a-laggard.md).

## Options

Only the last was built here.

| Option | Verdict |
|---|---|
| A lane that cannot list does not advance its frontier | A model reviewer's trial stopped the attack beside a joiner. It needs a test for each way of being behind, and a threshold for slow links. With f dead, a join stops all ordering. |
| Voters blame a leader whose cuts trail what they hold | Another timer, and the cancel is lost before it fires. |
| A cut owes what any one tip acknowledges | It would cover 2f laggards. But a liar's tip that is owed itself, and acknowledges what does not exist, would stop every cut. |
| **A cut owes what f+1 tips acknowledge** | Kept. It covers f liars and f laggards, and never asks why they lag. |

Only the vote applies it: the ledger, a join and the audit take any certified cut. Leaders always meet it, but voters [demand it only from edition 7](bug-mixed-releases-depose-leaders.md).

With f+1, f liars and one slow operator could make an honest leader wait for a lane that only they hold. So a leader that lacks a lane restrains only the tips beyond f. The watermark then waits only for what f+1 honest operators hold, as before.

Liars that acknowledge everything use up that allowance. In simulations among 5 and 9, they also gave one lane to a single honest operator. No leader was deposed, and the waits were within 35 ms of the old rule's.

By reading, f liars and one operator that has not yet put a lane Out can now force cuts to take that lane. That was not played.

## Cost

`go test ./lab/sim -run Study -study -v` simulates 21 operators on the world map under a light load, with no packet loss. These are p50 and p99 of one seed. Heavy load and lossy links were not measured.

| Case | 2f+1 | f+1 |
|---|---|---|
| die | 450ms, 940ms | 450ms, 940ms |
| disk of a voter | 335ms, 360ms | 335ms, 360ms |
| disk of the leader | 335ms, 360ms | 335ms, 360ms |
| equivocate | 345ms, 375ms | 345ms, 375ms |
| equivocate leading | 365ms, 700ms | 365ms, 700ms |
| healthy | 330ms, 355ms | 330ms, 355ms |
| slow leader | 335ms, 355ms | 335ms, 355ms |
| swap 15 s | 470ms, 1.825s | 470ms, 1.825s |
| swap 3 s | 470ms, 1.82s | 470ms, 1.82s |
| swap 5.5 s | 470ms, 1.835s | 470ms, 1.835s |
| tease | 345ms, 505ms | 345ms, 505ms |

## More than f laggards

At most f tips are then both honest and current, so a lane can be hidden again. And a cancel that only f+1 to 2f lanes list has no key. Edition 7 [holds the settled time](holding-the-settled-time.md) for both.

# What a cut owes

## The problem

A cut owed each lane what 2f+1 of its tips at or above the watermark acknowledged. A lying leader picks those n-f tips, and only 2f+1 need be honest. So one honest tip with stale acks [let it hide f lanes](bug-liar-beside-a-laggard.md).

## Options

Only the last was built at first. [Later trials](#trials) are below.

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

### Trials

Three stronger rules were built as trials, and none was kept. The laggards either hear all lanes 1 s late, or miss only the hidden ones. The attacks come from one liar of five that withholds its votes under an honest leader. Each figure is the median and longest wait of one simulated run.

| Rule | Hidden beside 2f laggards | Beside 2f+1 | The liar gives its lane to one operator | It acknowledges what does not exist |
|---|---|---|---|---|
| Today's | Yes | Yes | 100, 125 ms | 90, 120 ms |
| Each voter demands what its own tip acknowledges | Yes | Yes | 400, 700 ms | 95 ms, 1.6 s |
| A cut owes what any one tip acknowledges | No | Yes | 145, 265 ms | 5.7, 10.7 s |
| The same, and an operator acknowledges a segment only once it holds all that the segment acknowledges | No | Yes | 150, 250 ms | 95, 125 ms |

**The last cures the bug for up to 2f laggards, but can stall the network.** Its first build passed 300 seeds. Reading showed three risks, each worse than the bug:

- A cut that is full of one lane excuses any ack of it. So a lying leader can leave a tip that no later cut can pay for. Only newly taken tips should owe singly.
- Acks name heights. A liar can give one honest operator a sound segment, and the leader a twin with false acks. Nobody proposes the twin, so nothing is sure to expose the fork. One attempt to play this stalled nothing.
- One liar's ack would force cuts to take another's lane that is Out for flooding.

A second build, with no guard against those, ran all the simulator's tests. It hid no lane beside two laggards of five. But:

- Receipts did not resume within 5 s in seeds 38, 43 and 44, each of which has a lying twin.
- Nor did they after three outages of 20 minutes to two hours.
- A leader that stalled kept its place, in `TestTrapVotersThatLagOnOneLaneExcuseNoLeaderThatStalls`.

Those stalls were not traced. The rule is fragile because one ack can then stop every cut, where today that takes f+1. Acks that name hashes would close the second risk, but need a new form of segment.

### More than 2f laggards

No rule can cover these. Take f liars and 2f+1 honest operators that have not heard the other f lanes. They are n-f, and see just what they would if those f were dead and nobody lied. In that world promise 4 demands blocks, so they make the same blocks in this one.

If they refuse a cancel too, only the hidden lanes have it, and a taker beats it. That is outside every promise, since at most f honest operators received it.

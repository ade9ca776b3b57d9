# Slow operators, and those that return as others die

**Problem.** When f return just as f others die, the feed may be silent for 3 s. One operator at half speed or with a slow disk may move p99 by 100 ms.
Both had been measured with one seed, and looked nearly met.

## f return as f die

21 simulated operators on the world's map. The first five leaders are away for a time, and the next five die as they start. The longest wait, over five seeds:

| Away for | Before | One gap | And joining at once | And pulses | With [2f+1 to time out](three-seeds.md#the-attack-behind-1080181) |
|---|---|---|---|---|---|
| 3 s | 2.1 to 2.3 s | 1.8 to 2.1 | | 1.8 to 2.1 | 1.9 to 2.2 |
| 5.5 s | 3.1 to 3.3 | 3.0 to 3.3 | 2.7 to 3.2 | 1.8 to 1.9 | 1.9 to 2.2 |
| 9 s | 2.8 to 3.5 | 2.3 to 3.3 | 2.3 to 3.3 | 1.8 to 2.3 | 2.0 to 2.3 |

| Cause | Cure |
|---|---|
| Each operator that came back shortened the quorum's silence a little. That passed for the end of a gap, and doubled the slack that the dead leader then got. | An outage is one gap until a quorum is back (5785d85). |
| Peers keep segments for 3 to 5 s, but an operator looked for a checkpoint at once only if it had missed 6 s. | It does so from 3 s, if a final block lacks something (ef58fe3). |
| An operator fell silent while it fetched a checkpoint. Its peers heard no quorum, so the change of view began only after the join. | It sends pulses meanwhile (8040107). |

The worst absence was one that the old study did not try. And joining sooner gained almost nothing by itself, since it also made the operator fall silent sooner.
With no return, five deaths cost a longest wait of 0.96 to 1.15 s.

On 21 processes at 3,000 tx/s, with power cuts and an absence of 5.5 s, the feed was silent for 2.15 s and 36 transactions were refused. The first five deaths cost a longest wait of 959 ms.

## A slow disk at the leader

The simulator said that this cost 10 ms. On processes the leader was deposed at once, and p99 was 811 ms. The simulated disk was too kind: a write that came during a sync left with it,
where a real one waits for the next too. With that mended, the simulator showed the fault, and one more.

| Cause | Cure (3d7e343) |
|---|---|
| Blocks went ahead of the disk only once it was known to lag. By then the first had taken unsynced segments and queued behind two syncs. | A leader never takes more of its lane than it has sent, and a block that still waits when the next is proposed goes ahead. A timer went with that. It costs 0.9 ms of 43 at five simulated operators 1 ms apart, and nothing at 60 ms. |
| Two slow syncs silence a lane for over 350 ms, though the leader's blocks come on time. | A new block counts as hearing the leader. |

To send every block ahead would be simpler still, but was not built: after a blackout the voters could hold a block that the leader has forgotten.

p99 in ms on processes, one run each. Half speed is a process frozen half the time, for 50 ms at once with 21 and 20 ms with 5. A sync takes 200 ms with 21, and 100 ms with 5.

| Network | Healthy | A voter at half speed | A voter's disk | The leader at half speed | The leader's disk |
|---|---|---|---|---|---|
| 21 at 3,000 tx/s, before | 520 | 535 | 553 | 588 | 811 |
| 21 at 3,000 tx/s | 549 | 537 | 530 | 553 | 539 |
| 5 at 100,000 tx/s | 610 | 582 | | 655 | 672 |

No operator was near its capacity. A leader that is may still add 340 ms and keep its seat. And with five operators the quorum must do without the slow one's vote, which cost 110 ms on one simulated map of four.

## Liars

The censors' p99 of 1,126 ms was not theirs. In `cartel.json` at 0.3 of its time, their phase begins with the backlog of the planted cycles and ends with the change of view that the next lie causes.
With 2 s of rest between lies, on 21 processes at 3,000 tx/s:

| p99, ms | Healthy | Five reverse | Clients send to few, beside two censors | Five censor | Five equivocate |
|---|---|---|---|---|---|
| Liars where they fall; one of them leads | 549 | 571 | 602 | 674 | 772 |
| Liars lead, and other clients | 488 | 514 | 521 | 621 | 821 |

A leader that starts to equivocate costs one change of view, and what was sent just before waits up to 1.3 s. Planted cycles still **miss**, at 1,155 ms. That wait is the order's.

## After a split or a blackout

`reopening.json` with a split of 6 s, a blackout of 5 s, and phases of 1 s. Five processes, one run each. Promise 4 held in every run.

Receipts resumed 1 to 2.5 s after each. The times are those at which the transactions were due, counted from the heal or the restart.

| Load, and commit | Split: last refusal | p99 under 1 s from | Blackout: last refusal | p99 under 1 s from |
|---|---|---|---|---|
| 75,000 tx/s, 3d7e343 | None after it | 3 s | 3 s | 8 s |
| 150,000, 8040107 | 1 s | 4 s | 11 s, the run's end | Not in 11 s |
| 150,000, 56c0e76 | 4 s | 5 s | 2 s, but 59,465 sent up to 7 s were never answered | Not in 11 s |

So a split about meets the target of 3 s after receipts resume, and a blackout at 150,000 **misses** it. The clients hold 700,000 transactions through the blackout and send them first.
In the second run the network then ordered about 100,000 a second for 6 s, with its replicas under half busy and advice being given. That points at admission's slow start and at the clients' pacing,
but was not traced further, and nor were the unanswered.

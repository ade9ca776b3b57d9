# Choosing leaders, and giving up on them

**Problem.** Output may pause 1.5 s at most when the leader and four others die, and a slow leader must not
hold p99 over 1 s. That needs short timers. But a change of view costs every waiting client, and may lose
the central seat, so jitter, a busy host and a backlog must not cause one.

Figures are from the package's simulation of 21 operators on the world map. Each rejected option was a
change of a line or two in a scratch copy, run under the same tests, and has no commit.

| Question | Chosen | Rejected |
|---|---|---|
| Dead successors | A timeout names a later view: a 605 ms pause | One view at a time: 1,289 ms |
| Who may time out | Only on f+1 wishes: 605 ms, and no change in 30 s on an overloaded host | Anyone alone: 578 ms, and 2 changes |
| Uneven arrivals | Slack measured from the lanes: no change on that host | Backoff alone: 17 changes |
| A view's first block | Built on the old leader's valid blocks: no rollback in 756 entries to a view | Built on the certificate: 357 rollbacks |

**Wishes.** A timeout is binding, so an operator that times out alone stops voting until the view changes,
and a healthy leader never changes it. A wish binds nobody. It costs one delay to the sixth-nearest
operator, which I guessed at 80 ms and which measured 27.

**Lag, not a timer for each block.** One measure catches slow, empty, invalid and withholding leaders: how
far the certified watermark trails the one that the operator's own lanes support. Healthy, it is 147 ms at
the farthest site. A limit of 500 ms let a leader add 390 ms, and 450 lets it add 340, which leaves more
room under 1 s once the client's path is added. After an outage the lag is as long as the outage, so the
watermark that is due moves at only 1.5 times real time.

**Lag is not enough.** Five liars can keep three honest operators from voting, certify on time, and then
hold back their commits. So the wait for finality counts too, but only while another operator wants to
leave. Otherwise late commits mean slow execution, which no leader cures.

**Backoff.** Doubling at each change would let the third of three slow leaders keep its seat at four times
the limit. It doubles after f+1 instead.

**The schedule** is `leaders[view mod n]`, which needs no agreement on who is alive. Preference lives in the
view that a wish names: the earliest entry that is heard and was not recently deposed. Moving back to a
recovered first choice unprompted was left out, since it would hand a liar the seat again and again.

## A leader that stops

On 21 machines, killing the leader and four others paused output for 663 ms, which met its target. But the p99 of those five seconds was 1,016 ms at 150,000 tx/s and
1,147 at 400,000. Over half of the pause was the wait for 350 ms of silence, from a process whose kernel had already closed its connections.

| Option | |
|---|---|
| A shorter silence | Not built. A change of view costs about 300 ms, so waiting about as long is the best bet on a leader that may only be slow. |
| A leader that is stopping hands over | Not built. It needs a new message, and covers no crash. |
| **Blame a leader whose connection has ended** | Kept (62b2993). It is only a wish, so f operators who lose their links change nothing. |

Blaming at once cost a second change of view when the successors died too, because news of the nearest death comes first. A grace of 50 ms cured that and cost nothing:
the pause was 249 to 422 ms with none, 250 to 421 with 60 ms, and 522 to 692 before, over four sets of victims. A connection lost during an outage is not held against the leader, who may just be the last to be dialled.

21 processes on one quiet machine at 5,000 tx/s, with the world's delays, four runs each, alternately. The leader and four more are killed in a phase of 10 s:

| | p99, ms | Longest silence, ms |
|---|---|---|
| Before | 1,204; 1,126; 1,274; 1,155 | 855; 772; 917; 792 |
| After | 881; 793; 786; 782 | 549; 446; 445; 446 |

A machine that loses power or its network closes nothing, and is still found by its silence.

**That first version had a bug**, which one simulator seed in 102,500 found (30210735 at e900497). Any one lost connection blamed the leader, so flaky links deposed a dozen in nine seconds.
Each counted as a failure, the limits doubled five times, and then a leader died in silence and was waited for. Now the urgent and lane connections must both have ended, and a hang-up is no failure (2ddc124).

## Liars in a row

In `cartel.json` five liars who fork everything led one after another. Each was deposed at once, but five changes of view paused output for 1.9 s, and 44,618 transactions were refused.
The proof of their forked lanes was already there, so a successor with one is now passed over (4e7e728). On one machine at 5,000 tx/s, alternately, the pause was 1,786, 1,792 and 1,796 ms before,
with refusals, and 1,118, 815 and 1,020 after, with none. Three views still go by, presumably before the proof has spread. A liar that forks only its proposals is not known beforehand.

## What failed

- Seed 298 stalled. Provoked changes had raised the limit to 41 s, one operator was dead, and another had
  timed out past the view and spent its renewals. Now only an operator that blamed the leader backs off,
  and renewals are free while no quorum can vote. That was not enough from 13 operators up, where the watermark
  needs more lanes than a quorum has, so they are also free while fewer than n-f lanes are heard.
- After a partition with a dead leader, views changed five times. Voters fetched the dead operator's lane
  one block's worth per round trip. The host must fetch beyond the block that it is asked about.
- The first rollback test passed with or without building on old blocks. With 2 ms of jitter and the same
  leader, the timeouts arrive behind every prepare. It takes more jitter or another leader to show.

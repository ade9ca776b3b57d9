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

## What failed

- Seed 298 stalled. Provoked changes had raised the limit to 41 s, one operator was dead, and another had
  timed out past the view and spent its renewals. Now only an operator that blamed the leader backs off,
  and renewals are free while no quorum can vote. That was not enough from 13 operators up, where the watermark
  needs more lanes than a quorum has, so they are also free while fewer than n-f lanes are heard.
- After a partition with a dead leader, views changed five times. Voters fetched the dead operator's lane
  one block's worth per round trip. The host must fetch beyond the block that it is asked about.
- The first rollback test passed with or without building on old blocks. With 2 ms of jitter and the same
  leader, the timeouts arrive behind every prepare. It takes more jitter or another leader to show.

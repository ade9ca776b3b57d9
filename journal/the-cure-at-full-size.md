# The cure for the collapse, at full size

## The question

On one machine, five operators of one core now come back within seconds of a surge, a death or a liar. That cannot show whether 21 do.
There the processor fills first. At full size the serial voter fills while cores are idle, each refusal is answered by 21 operators, and lookups
and broken frames took a part that they never took among five. Twenty-one operators at 400,000 tx/s need about 120 cores, and their clients as many.

So: on the set-up on which 5c5849b collapsed, do a surge, five deaths and five liars keep every promise, recover, and carry what 87afc58 did?
That is 21 operators and 16 generators of 8 cores each. Fewer operators would not ask it, and the earlier figures are for these generators.

## The second question

The first runs left three things that only this size showed: a surge from clients with no window, which filled the lanes' cap and one client's link;
a slow return after a blackout; and honest leaders deposed when liars' lanes came back. Each has a fix that was tested only on a model or on five operators,
and the replica, the pool and the ledger have been reshaped since. Do the fixes work at 21, and do the three runs still hold?

## The answers

Ordered, in tx/s. The first two columns are earlier runs on machines of the same kind; their deaths and liars were other files of the same kinds.
[The page of earlier figures](figures-of-earlier-commits.md#a-surge-deaths-and-liars-at-full-size) has the method and the waits.

| Case | Offered | 87afc58 | 5c5849b | 86e7707 | 9574fa8 |
|---|---|---|---|---|---|
| A surge | 700,000 | 391,000 | 111,000 | 589,000 | 529,000 |
| After it | 150,000 | 149,000 | 30,000 | 150,000 | 150,000 |
| Five dead | 400,000 | 329,000 | 229,000 | 400,000 | 400,000 |
| All back | 150,000 | 150,000 | 5,100 | 150,000 | 150,000 |
| The worst lie | 150,000 | 138,000 | 130 | 150,000 | 150,000 |
| Liars in a burst | 400,000 | 238,000 | 6,400 | 400,000 | 400,000 |

So yes, for clients that keep a window. The second set of hosts took up to 46% of some machines' time in the surge's run. Its cost for each transaction was lower, 8.8 us against 9.4,
so we put its lower surge down to the hosts. The two commits never ran on the same machines.

| The later fix | Before | After |
|---|---|---|
| A cut-off client keeps only its window, and a cold operator reopens sooner | Refusals for 15 s after the blackout, and 716 calls unanswered | 6 s, and none |
| A returning lane waits for a quorum's acknowledgements | p99 of 967 and 1,405 ms in the two phases in which liars came back | 602 and 645 ms |
| A steady level at the lanes' cap, and larger queues | About 200,000 of 1,050,000, with no window | 361,000, on slower hosts |
| A bound on what a client has not sent | The busiest client never recovered | **It still did not** |

We guessed that the serial voter would fill first. With merged frames it was under half busy at 600,000 tx/s. What the surge met was the lanes' cap on unfinal entries.

Three things are left. Planted cycles still take the wait past 1 s. In the second run, 1,365 receipted calls passed an earlier one of their own client while five liars reversed their reports.
And the outage's run counted 1.4 million such swaps. Its clients send refused calls again, and the lab keeps their first places, which would explain that: among five operators,
a death with those retries gave 276,213 and one without gave none. We did not show it at 21.

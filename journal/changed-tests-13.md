# The tests that the work on the burst changed, read again

A model that wrote none of the work read each test, judge, checker and workload that was changed or deleted since 799a5473, and 6c3cd51c. No workload file changed. For admission, it put the old limits back and ran them.

## Loosened, and now strict again

| What had changed | Now |
|---|---|
| Eleven of admission's model tests got wider limits. A settled lag went from 1 to 1.5 s, and three onsets by 0.1 to 0.7 s. Disputes went from a thirtieth to a sixth, and refusals of light connections no longer counted. | The old limits stand beside the wider ones. The 21 cases that miss them are expected failures in `admit/missed_test.go`, with rows in the known issues. The system was not mended. |
| The bound on further signatures went from 30,000 to 35,250, since fuller batches made the test last longer. | It is 30,000, with two frames to a batch. |
| Several tests showed that a busy account holds back no light one of its client. They went with the buckets for each account. | One expected failure: 19 of 20 light calls are held back. |

## Changed on purpose

| Change | Verdict |
|---|---|
| No Stream signs behind a hole, even with `IgnoreAdvice`. Two tests now allow calls that end as not sent. | The manual says so. But **the lab's load that ignores advice is now gentler**, so its figures cannot be compared with earlier ones. |
| A client charges repeats to its allowance. | Doors charge them too. At a follower they count against the connection that replays them. |
| A door that reopens no longer starts slowly. | That test contradicts carrying the usual load from a network's first second. |
| No window holds when every operator lies about its wish. The deleted test would wait 7.9 s. | That is outside the promises. The poll's test covers f liars. |
| The model's grants take 200 ms, where advice took 350. | The beat and the spread are now modelled apart. With 350 ms, one case has holes. |
| The witness accepts Advice after an Allowance too. | The wire format fixes neither place. |
| The valve's attacks use edition 7's budget. | The published leads are also demanded of edition 8, at the most debt. The three old digests are unchanged. |
| The known bug of late proofs needs pauses of 600 ms, not 400. | Stricter: 300 ms must now pass. |
| A refill may start at 2.5 times its rate after a pause of 7 s, not twice after 1 s. | Looser, for a new pace, so the old demand stands beside it as an expected failure. |
| The census of a long run divides all `[]int32` by 16. | Undone: it divides only the index's cells and columns. |

The rest are as strict as before, or tested only what is gone: the sieve, purses, lots for chains, cutbacks, windows, probes, rooms, yielding, and the index's narrow leaves. The reading ended at e9cdae52.

6c3cd51c only tightens. The checker still rounds down an *entry's* limited settled time, by up to 63 ms. Entries have those only after a stall of about 10 s.

## One dead and one slow

[The argument](allowances.md#the-conflict) is right that no design keeps both on every machine. Its first form overlooked that the slow operator knows first, which moves the bound from 45% to about 70% of the peak. Nobody has shown that the two tests lie above that, so they are misses. `TestASurgeIsFinalInTimeWithOneDeadAndOneSlow` passed at 799a5473, and now trails by 5.68 s. It is an expected failure with the same faults, limit and seed (e9cdae52).

A copy of `one-dead-one-slow-stalls-burst` excused the burst's first 2.5 s. The argument allows 1 s at most, so that copy is not as strict, and replaces nothing.

## `streams-under-faults`: the check was wrong

In 0.6.0, the manual says that calls within 1 ms share a bundle, and that a proof for a bundle covers all its calls. `NeverError` says that the proof's ID is the bundle's. The check demands the ID of each `Send`'s first call.

**0.6.0 does meet it.** In one run on f6eab41c, a counting copy saw 750 `Send`s end as never, of which one was not first in its bundle. The unchanged check would have failed that run. About one case a run explains three failures in eight, and the passes. It had been [found before 0.6.0](changed-tests-5.md#a-false-alarm-in-streams-under-faults), but the outside check never got the mend.

[The copy](adapted-checks.md#a-false-alarm-of-streams-under-faults) is right. The proof must verify, and the call's ID must derive from it. It caught all 27 planted faults.

## Seed 910009791: the judge was wrong

Operator 1's door admitted a call at 9.56 s. Its ledger had already ordered it, so its lane left it out. At 15.48 s a client sent it again, expired, in a frame of three. Lanes list such a frame whole, and the repeat counts for nothing. The judge took that for the lane's late report.

It now excuses a first report only if that is inside a longer frame, and the ID already has its position (d87ac10e). The seed passes at 799a5473 with only that change, and a new test fails without it. Another model read the change and accepted it.

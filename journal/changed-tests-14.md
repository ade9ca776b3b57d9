# The tests that the second round of work on the burst changed, read again

A model that wrote none of the work read each existing test, judge and workload that changed from 273be3e9 to 37419bc2. Others read those of the venue, partial reads and passes. No limit, seed or workload file was loosened. One test that passed at 273be3e9 fails: [`TestSeeds/6`](#the-simulators-seeds).

## Passed by luck

| Test | What other seeds show | Now |
|---|---|---|
| `TestATakersDelayAfterAQuietSpellEndsWithinFourTicks` began to pass for a call sent to all, and 6b6bfdc0 required that. | 14 seeds of 16 still fail, by 0.6 to 0.8 s. At 273be3e9, 15 did. | It is an expected failure again, with the same limit. The bug counts as gone only if four seeds pass. |
| `TestAThirdOfTheCapacityIsAdmittedThoughSyncsAreSlow` became an ordinary test, and its known issue was removed. | 7 seeds of 24 still fail, and lose 0.1 to 16% of the calls. At 273be3e9, all 24 did. | It stays required on its seed. The issue is listed again, with an expected failure that tries the others. |

## Admission's model

The governor's constants were [fitted to the model's tests](a-steady-governor.md#method), which all use one seed. So both governors ran the package on four other seeds, the new one at d7d44a0e. The old one failed 6, 6, 9 and 6 tests, and the new one 7, 3, 5 and 4. **Neither keeps all of the model's limits on a seed that it has not seen,** but the new one is no worse.

Two of the new tests are as narrow. Of 24 other seeds, `TestATrickleAtTheUsualLoadBeginsNoLimit` fails on 8, which lose 3 to 12% of the calls. `TestTheBudgetIsSteadyThoughTheFinalRateIsNot` fails on 7.

The model's new cost at the doors is zero in every older test. An expected failure can hide a worse result, so their figures were compared too. The longest lag of `TestBytesCount` rose from 1.02 to 1.19 s, and no other rose by a tenth. Pulses of a flood now cost makers 7% of their calls, where they cost 19%.

Nothing new was written on [one dead and one slow](allowances.md#the-conflict). Its test is still an expected failure, and its outside check has no replacement.

## Changed on purpose

| Change | Verdict |
|---|---|
| [Postdating](postdating.md) made promise 7 go by stamps, which could be 0.8 s later than arrivals. The audit allowed as much more. | Both were weaker. The simulator's judge has always gone by stamps, so no test could show the loss. 37419bc2 removed it, and the promise, the audit and their tests are as they were. |
| `TestKeyFileIsPrivate` accepts a file that a group of the process can read. | Looser, as the changelog says. It also accepts a group that all of a machine's users share. The refusal of a foreign group is tested end to end only as root. |
| For postdating, the order's reference awaited no lane that is far ahead. | It was strict: with the rule taken out of the product alone, both random comparisons failed. It too is as it was. |
| `TestWhatPeersPrunedIsLostToAnOperatorThatKeepsAll` sends from twelve accounts, not one (de6afe37). | That is only its set-up, which could run out of time on busy cores. It hides no slowdown: one account's twelve calls took a median of about 0.5 s on both builds, in 20 runs side by side. |
| Solo's doors get up to 256 MiB beside their clients' memory, where they had 128 MiB in all, or 17 kB a client. | A gentler set-up. Its figures cannot be compared with earlier ones. |
| Two more expected failures became ordinary tests: a refill's start, and a light account beside a busy one. | Stricter, with the same limits. |

The rest follow a changed signature, or add cases.

## The simulator's seeds

Seeds 1 to 200 passed at 273be3e9. At 4e262df3 seed 6 recovered late after a surge, which failed `TestSeeds`. c8caadc2 took out the part of that change which caused it. The first 60 seeds that have a surge among five operators pass without that part, as they did at 273be3e9.

Without postdating, **seed 6 fails another rule**: a proof of never takes over 3 s. The known issues have it. Its run now ends there, so the judge's later steps no longer see that seed.

Seed 1259 failed with postdating, and passes without. At 273be3e9 it halts in the same way, with two empty disks and a dead operator among nine. The judge does not always excuse that halt, so other seeds may raise a false alarm.

## The outside checks

Fifty ran two at a time on four cores of a busy machine, most at 34bb9ccf and some at c8caadc2. They are those nearest to admission, catching up, leaders, takers and doors. So most ran before the governor's last two changes, and all before postdating was removed. 43 held unchanged at their first run.

| Check | What happened |
|---|---|
| `slow-syncs-shed-for-good`, `overload-collapses-goodput`, `forwarded-burst-strands-lane` | Each held as [its copy](adapted-checks.md#senders-that-pipeline-format-1-on-one-account). |
| `one-dead-one-slow-stalls-burst` | **It fails, as it did at 273be3e9.** A block took up to 11.1 s, against 7.3 s, and 13,912 bundles were late, against 21,581. That is one run each. |
| `survivor-drops-admitted` | **It failed once,** in one outage of four, and then held beside 273be3e9. That build held in both of its runs. It has [failed on busy cores before](adapted-checks.md#results-at-bcafef18-after-admission-and-the-pool-were-replaced), so the cause is open. |
| `one-operator-holds-follower-behind` | Its set-up failed. It then held, on both builds. |
| `rejoining-overruns-memory` | The cores could not carry its load, so it shows nothing. |

## Code that was written twice

A search for repeated lines found little but imports. Two small repeats are now written once, as `wait.Put` and `Bundle.Signatures`. These remain:

- `follow` and `stride` in `admit` move a mean by the same formula.
- `catchup` rests a peer in three ways: as a source, as a witness, and for reports.
- Several of the governor's rules each answer one trace: `surged`, `crowded`, the grace at the usual load, and the first load. It has over 30 constants.

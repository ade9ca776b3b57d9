# The fourth independent check

A model that wrote none of the code checked 0f227e8. **Every run passed at its first try, and none showed a breach of a promise.** It found one bug, in the lab's report.
All ran on one shared machine, and each figure is from one run.

## What differs from [the third list](independent-check-3.md#the-promises-and-what-checks-them)

| Promise | What checks it |
|---|---|
| A healthy network answers every well-behaved transaction | Now also `tidelab check`, except within 5 s of an outage, or of a fault if it took no position. |
| A stream keeps its order | As before. The promise now adds "and none lies", as clients.md did already. |
| Heads come unasked from eight frames a second, not four | The door's own test. The witness's `quiet` has only an idle stream. |
| In an outage a client keeps 2 s of calls, and older ones **were never sent** | The clients' own tests. Round an outage the witness accepts any error that is not final, and does not look for that transaction in the feed. |
| A replay is paced, and waits until all but f are ready | The clients' own tests. The lab's crowd has its own copy of the rule. |

The new poller promises nothing new. Every run below read its clients through it.

## The witness

On 8 cores, at a load average of 4 to 65.

| Run | Seed | Positions | Verdict |
|---|---|---|---|
| `-n 5,9 -rate 100` | 2685803829 | 56,355 and 67,022 | Passed. This seed had failed at a load average of 200 to 630. |
| `-n 5` | 2373822278 | 83,607 | Passed. |
| `-n 5 -old`, from 87afc58 | 2273725148 | 17,200 and 17,385 | Passed, by SIGKILL and by SIGTERM. |
| `-plant all` | 2772113681 | | Passed: all five were noticed. |

## Under load

Both workloads are `outage-blackout.json` with 1,500 retail clients, probes, two feed readers and other faults, at 50,000 tx/s with a burst of 75,000. They ran with `--cores 3 --generators 3 --drain 15s`. Each operator has two doors.

| Run | Faults, with the second at which each began |
|---|---|
| **One**, 51 s, seed 2623401 | Operator 2 front-runs (5), censors (7) and reverses (8). Burst (10). A door is killed at all (13), paused at three (16) and cut off at two (18.5). The first leader is paused (21), cut off (24.5), and killed (28) to return on its disk of second 4. All keys change (35). All cores lose power for 5 s (38). |
| **Two**, 48 s, seed 3352501 | All keys change (5). All cores lose power for 4 s (7). Burst (17). A door is killed at all (18), paused at all (21.5) and cut off one way at two (23.5). The first leader loses power (26) and returns on an empty disk. Operator 4 withholds (38) and equivocates (41). |

| | One | Two |
|---|---|---|
| `tidelab check` | Passed | Passed, with 3,000 lookups of receipts from before the blackout |
| Sent | 2,586,479 | 2,461,587 |
| Refused; unanswered. All were round the blackout | 325,522; 1,902 | 222,025; 108 |
| The last miss was due, after the restart | Within 4 s | Within 3 s |
| p99 with no fault, ms | 629 | 891, with the change of keys just after |
| p99 with lies, ms | 748 | 1,081 |
| p99; longest, with faults of doors, ms | 1,860; 2,946 | 2,712; 4,158 |
| Catch-up from the old or empty disk, s | 2.75 | 3.0 |
| Largest batch | 174,863 | 261,544 |
| Inversions; greatest lead overturned, ms | 1,167; 5 | 7,185; 58 |
| Passed an earlier one of their own client | 20,003 | 11,670 |

The liar won none of 203 races. Generators were up to 100 ms late at p99 round the doors' faults, and up to 640 ms in the blackout, so those waits include the lab's.

## Findings

1. **The report's `cores` and `frames/s` are wrong for a phase in which a core is down and its doors are up.** One blackout shows 8,960,722 cores. `operatorUsage` in `lab/check/usage.go` adds the doors' costs, and divides by the time for which the core alone ran. No verdict depends on it. It was fixed next, with a test.
2. **Faults of doors lose nothing, but miss the target of 1 s**, with no operator faulty. They also had most of the inversions, and the lead of 58 ms. Any fault of a core or door still makes batches of tens of thousands, inside which promise 3 says nothing.
3. **The Go client's order still slips round an outage**, which the witness only counts: 362, 582 and 122 times in the whole decks, against 5 to 165 in [the second check](independent-check-2.md). We suspected the new replay, and played the six faults that leave no quorum against today's operators, with seeds 11 to 14.
   Today's client had 38, 48, 288 and 27 slips, and that of ea3414b had 11, 208, 182 and 184. All eight passed, and they show no regression. In the runs with most, the first slip was a call that was listed 3 s after it was made, which is when the client sends again.
4. In run One, 2 s after all keys changed, the links between peers were made anew and the leader was replaced. p99 for that second was 1.5 s. We did not trace it.

## The changed tests

No test changed between 82b3e70 and 0f227e8. We read the tests' changes since ea3414b, but for those of the poller's spare bytes and of varints, and found none weaker.

| Test | Judgement |
|---|---|
| `TestThePollerHasAProcessorOfItsOwnAndGivesItBack` | As strict. It now waits for the processor, which is added in the background, and keeps both assertions. It failed when we never added it, added two, or did not give it back. |
| The TypeScript doors' test | It stops the client's timers while it connects, so it no longer meets a slow first draw. What it asserts is unchanged. |

## Not covered

Real machines, more than nine operators, more than five under load, an overload, and the targets of 150,000 and 400,000 tx/s. Power cuts were the lab's model of one, and the doors stayed up through them.
The TypeScript client and followers under faults, and the rest of what the third list says that neither tool checks.

# Overload when processors are the limit

> **Partly replaced** by [Allowances](allowances.md). Its steering is gone.

## The problem

[The level](level.md) held 95% of the capacity when the order was the limit. With one core for each operator, twice the capacity collapsed and broke promise 4.
The guess was that doors spent the core on signatures that the desk then refused.

That was a small part. In the first collapse that I profiled (with `GOGC=400`: see below) the door's checks were 9% of an operator's profile, and reading bodies that peers supplied was 22%. What went wrong was disagreement:

1. No probe sees work that waits in sockets or for a processor. So shedding began 1.3 s after the onset, when the lag passed 1.15 s.
2. Meanwhile each door fell behind and refused frames by its own clock: 30% of all that one read. Each refused other frames, so nearly all were admitted somewhere.
3. An operator keeps no body of what its door refuses so. It had to fetch them, and fell further behind.
4. Admission never heard of those refusals. It saw an offer of about 100,000 for 176,000, and set the level by that.
5. The saturated feed moved in lumps, which the governor took for stalls. It then ended the shedding in the middle of the overload.

## Choices

| Question | Options | Choice |
|---|---|---|
| What a door leaves unchecked | Lots above each stream's best recent chance; above the best chance of any account | The second. It needs no state, and a test can show that the desk would refuse all of it. A stream's record could be bent by whoever replays others' transactions on it. The first was not built, and would catch more. |
| How rates count what is unchecked | By the door's word; from the frames that pass | From those that pass, since the rest may be forged. One in 16 always passes. |
| Who answers | The door; the desk, by ID | The desk. Only it knows what is final, and it keeps the watch for what others admitted. |
| An operator that is shut | Checks next to nothing; follows the agreed level | It follows the level. With the first it must fetch all that the others admit. In the one run of that, an operator's lag grew to 10 s and the rate was 68,000. |
| Frames that a late door refuses | Unseen; told to the desk with the stream's next frames | Told, at most three for each that is checked. They count in the offer and as queueing, and never against an account. |
| Full processors | Ignored; all new lag counts as queueing | It counts. In the model the onset's lag falls from 2.75 s to 1.8 s, and the steady lag from 1.8 s to 0.8 s. |

## Figures

`workloads/overload.json` with shorter phases (14 s of warm-up, 5 full, 5 of onset and 10 at twice), and `--ignore-advice`. A scratch change pinned each of the five operators to one core.
In the warm runs another had them touch their heap before the start. One run each, on a shared machine. The rate is that of the last 10 s of the overload.

| Build | Heap | Held, then offered | Ordered | Breaches of promise 4 |
|---|---|---|---|---|
| 87afc58 | Cold | 88,000 not held; 176,000 | 27,000 | 0 |
| Before | Cold | 88,000 not held; 176,000 | 18,000 | 356,737 |
| The sieve and missed frames only | Cold | 88,000; 176,000 | 7,600 | 89,927 |
| Before | Warm | 88,000; 176,000 | 34,000 | 122,668 |
| All but the sieve | Warm | 88,000; 176,000 | 41,000 | 23,143 |
| All, but lumps still end the shedding | Warm | 88,000; 176,000 | 90,000, with p99 up to 10 s | 0 |
| All | Warm | 88,000; 176,000 | 84,000 (96%), with p99 at 1.3 s or less | 0 |
| All | Warm | 110,000; 220,000 | 90,000 (82%) | 0 |
| All | Cold, with 32 s of warm-up | 88,000; 176,000 | 75,000 (85%) | 0 |

So neither half is enough alone. With all of it, refusals ended about a second after the offer fell.

## Wrong guesses

- My first run set `GOGC=400`, which turns off the early taking of memory. It collapsed before the onset, with a third of its time in clearing and copying memory.
- I expected a full core to mean the capacity. In the first second of an onset the feed carried about 140,000, while all operators still admitted the same frames. So 88,000 is a rate that holds, not the limit, and the shares above flatter.

## Still wrong

[A later round](late-doors.md) took up the late door and the fresh keys.

- At 220,000 the share is 82%, and the aim is 90%. The level swings with a period of about 3 s, and operators relay 10,000 to 20,000 a second.
- A client hears of a refusal after 0.3 to 1 s at the median. It waits a second for the last operator.
- A late door still refuses by its own clock, and drops the bodies. Holding them unchecked would spare the fetch, but would let forgeries into the pool.
- While all usual rates fit, nothing is caught. A flood of fresh keys that fills the processors was not run.
- A lying operator knows the salt. It can put an account's caught transactions into frames that pass, and the account's rate then reads too high by up to one over the mesh.

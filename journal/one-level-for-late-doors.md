# Late doors lower one level

> **Replaced** by [Allowances](allowances.md).

## The problem

Offered twice its peak by clients with no window, 5c5849b ordered about a tenth of it. [Ordered streams](own-order.md) caused most of that. With them turned off, five operators of one core still ordered only 37,000 to 60,000 tx/s in most seconds, where 100,000 had held. A trace showed why:

- Each door refused by its own clock, from a wait of 40 ms. Operators admitted different frames, and fetched the rest.
- A door told of its refusals only with frames that passed. A steady offer of 200,000 read as 117,000 to 290,000.
- The sieve took every known account to be within its usual rate. When all makers doubled, doors checked about half as much again as was admitted.
- The capacity was learnt from the feed, which all this had choked.

Most figures here are single runs on a machine whose host took up to 60% of the time. So the choices were made on traces, and on two models in `internal/door/admit`.

## Choices

| Question | Tried | Choice |
|---|---|---|
| A late door | Thinning by lot from 50 ms, by what a stream has in hand. That share flickered, so the doors' union was still large: lag 1.7 s, and up to 54,000 a second relayed. | The wait lowers the agreed level. A door thins only from 200 ms. |
| A socket's backlog | Ignoring it: operators drifted seconds apart, and ordered 3,000 to 25,000 of a peak near 50,000. Thinning from 2 s with no memory: doors that emptied their sockets at different moments disagreed. | Thinning from 0.7 s, by a backlog that fades. |
| The offer that sockets hide | Nothing: the level took 1.5 s to come down. Counting such a frame up to four times: the offer read six times too high, and 8,000 were admitted. | A floor under the offer, of three times the capacity and rising, until the doors catch up. |
| The offer's size | The frames that pass; the doors' count | The count, within 40% of what those frames show, since it may be forged. |
| Accounts that surge | One bit each; the usual part of each | The part, from a rate averaged over up to 4 s. Doors check 1.05 to 1.15 times what is admitted. |
| Capacity on full processors | The feed's rate, with trials; feedback from the queue | Feedback: see the next table. |
| A full lane | The backlog, worked off in 300 ms; the room over the mean lag | The second, with the backlog as a guard that cuts a fifth at most. |
| A feed that queues starve | Its rate is the capacity; only if the watermark is slow too | The second. After such a spell the model admits 79% of the usual capacity, where it admitted 22%. |
| Retries | Verified again; remembered, in 16 MiB | Remembered. With one operator dead, half of what was checked was not new. Its gain was not measured alone. |

The share of its capacity that the model of a slow door carries, once a surge has settled. A refusal costs 0.08 of an admission, and a pause is 100 ms in each 1.3 s.
For the second column a check was made half of an admission's cost, where it had been all, and the least mesh was halved. So the gain is not the feedback's alone.

| Offer | By the feed | By feedback | What refusing leaves |
|---|---|---|---|
| 1.25 times | 84% | 92% | 98% |
| Twice | 74% | 82% | 91% |
| Twice, with pauses | 54% | 73% | 83% |
| Five times | 18% | 57% | 65% |
| Five times, with pauses | 20% | 45% | 57% |

With the room cut to 18,000, about 48,000 tx/s fit. Offered 60,000, five processes ordered 34,000 while the guard could cut to nothing, and 46,000 after. The host took more time from the first run, and it aimed at 85% of the room, not 90%.

## Figures

Five operators of one AMD EPYC core each, without IFMA, on an otherwise idle machine: `tidelab run --cores 1 --tick 8ms --sessions 2 --ignore-advice`, two side by side, with a scratch trace built in.
A ramp put the peak at about 46,000, 46,000 and 53,000 tx/s beside the first row's runs. It was not measured again for the others. The figures leave out the first 4 to 6 s of trouble, and include the gains of cheaper refusals and of steadier leaders.

| Offered | 5c5849b | Now |
|---|---|---|
| 100,000 | Not run | 28,000; 38,000; 44,000 |
| 240,000 | 1,400; 6,600; 6,300 | 28,000; 37,000; 34,000 |
| 25,000, from 3 s after that | 1,200; 3,600; 3,800 | All, at a p50 of 653, 440 and 433 ms |
| 45,000, with one dead and 30% of clients retrying | 2,900; 12,800; 12,700 | 39,000; 45,000; 45,000 |
| 18,000, from 3 s after that | 7,000; 16,600; 15,100 | All |

The checker passed the six new surges. In the first at 240,000 the generator was up to 1 s late. It called the three new runs with a death spoiled, and five of the six old runs.
On another machine the same file was spoiled because a drain of 3 s is too short for the dead operator's return, and it passed with the usual drain.
In a surge at 100,000 the version before feedback gave 21,000, 33,000 and 42,000, of peaks of about 30,000, 46,000 and 54,000.

A death that does start shedding costs more. With IFMA and a busy host, an earlier version ordered 33,000 to 47,000 of 100,000 then, and did not recover while retries lasted. That was not measured again on a quiet host.

## Wrong guesses

- I expected processor use to be the signal. It is not: batches grow with the load, so a core reads 60% at 50,000 tx/s and 86% at 100,000. One that the host robs is full at 60%.
- I counted the doors' wait three times, to hold it short. Through five averages in a row, that swung with a period of 4 s.
- Keeping what a trial had reached as the capacity overshot by 70% where no operator sees the queue.
- Bounding the capacity by twice the feed's rate seemed safe. The feed is a second late, so a cold start then needed over 4 s to open.
- Dropping the backlog's guard at a surge's onset overran the room by a fifth. It stays for the first second.

## Still wrong

- The first 3 to 4 s of a surge carry less than the rest, while doors refuse what had piled up.
- Operators still differ on some frames, 7% in one trace, since they judge at different moments. On an ordered stream each such frame holds up those behind it. A level that is fixed for a time which the frame itself names would end that. It was not built.
- Once shedding has begun, an offer just over the peak is carried at about 80% of it.
- The median wish can overload two operators of five. Only the lag that they cause corrects that.
- The governor is no smaller: its rules for outages and for waits that load does not cause remain.

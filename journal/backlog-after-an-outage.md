# What clients save up in an outage

## The problem

After a blackout of 8 s, [five real operators thrashed](independent-check-3.md) for 16 s, and 2 million transactions had no answer. The run passed.

`tidelab run workloads/outage-blackout.json --cores 3 --generators 3 --drain 12s` shows the same on 24 cores of a shared machine, at 60,000 tx/s. We read each core's metrics twice a second.
The cores were in step within 2 s of their restart. Then a third of what they listed came by relay, and they wanted up to 88,000 runs a second. Five seconds later they were half idle, and the generators were 3 s late with their own copies.
So the clients were the cause. The leader changed once at most, and we left agreement alone.

## Why transactions had no answer

We found none that an operator read and then dropped in silence, and the witness's `answered` held through a blackout and a split. But the lab does not record each refusal, so the first three rows come from the code and from when the transactions were due.

| Cause | Where | Cure |
|---|---|---|
| It sent all again every 3 s and to each new connection, and ignored every refusal of a second copy. | The crowd | It follows package `client` (9e54714). |
| The transaction expired behind the backlog, unwritten, and was awaited for 10 s more. | Go, and the crowd | It ends at once, with `expired`. |
| A connection was dropped in the flood, so a refusal of the next copy proved nothing. | All | No flood. |
| **It was ordered, and nobody was asked for the receipt.** A retry counted on its copy to ask, and the copy expired unwritten. One run had 2,473. | Go | It asks (151c12c). |
| It was on its way as the power went, and had expired when the operators returned. | All | None: the client cannot know. These are the 4,000 that are left. |

## What each change gained

Times count from the first receipt after the restart, to when the transactions were due. A miss is a refusal or no answer. "Calm" is when 99% first had, and kept, a receipt within 1.5 s. A slip is a transaction that passed an earlier one of its client.
The first and last rows ran alternately. The others ran between other runs of the first.

| The crowd | Runs | Unanswered | Last miss, s | Calm, s | Slips |
|---|---|---|---|---|---|
| Before | 3 | 150,000 to 315,000 | 5.7 to 9.3 | Not in 11 | 211,000 to 296,000 |
| It behaves as package `client` did | 1 | 81,000 | 0.8 | Not in 11 | 190,000 |
| Clients keep 2 s of calls, and pace every replay (663281e) | 1 | 3,000 | 0.4 | 3.0 | 14,000 |
| They wait until all but f are ready (e5b3692) | 3 | 2,900 to 5,400 | None after it | 1.4, 1.6, 7.5 | 0 to 1,132 |
| **They replay at twice the speed, not four times** | 3 | 3,700 to 4,600 | None after it | 1.3 to 1.4 | 0 to 122 |

Relays fell from 29 to 37% of what was listed to under 2%. In the run of 7.5 s the generators were 200 ms late, which slowed their replay. The last row's crowd makes up for that.
With two generators, the second row had 300,000 unanswered. So the lab's own fault explains a part at most.

The same without `crowd`, through 70 sessions of package `client`. One run each:

| Package `client` | Unanswered | Last miss, s | Calm, s | Slips |
|---|---|---|---|---|
| Before | 46,456 | 4.7 | 5.4 | 156,212 |
| At four times (151c12c) | 0 | 1.5 | 1.5 | 43,107 |
| **At twice** | 81 | None after it | 0.8 | 1,849 |
| At twice, with 120,000 tx/s from 40 sessions | 15,140 | **4.6** | 4.8 | 471,362 |

At four times the replay overran [the narrow room](reopening-the-door.md). Twice costs a client that changes doors nothing that we could see: p99 in `doors.json` was 1,245 ms at four times and 1,278 at twice.

## The price

About 490,000 of 1.56 million transactions are now refused, nearly all in the blackout, where before about 310,000 were refused or unanswered. The rest of that backlog used to be ordered, 5 to 20 s late, and it held up all that came after.
The first receipt comes about 0.6 s later, since clients wait for the operators to be ready.

The bound counts back from the newest call and not from the clock, so a lone call still waits for as long as it lives. It applies only while nothing can be sent, so a bulk sender on a thin line is not refused.

| Not built | Why |
|---|---|
| Keep all, and send it by a window | With half the capacity spare, 10 s of backlog makes new calls wait for 20 s. |
| Write nothing to operators that are not ready, at any time | It should end the slips after a split. But a lone operator that trails needs the frames that it refuses, or it must fetch them all. |

## Wrong guesses

- I took the crowd for the only client that dumped its backlog. The Go client's pace applied to each 256 KiB and paused for 25 ms at most, so it held back only makers of over 13,000 tx/s. The TypeScript client had none.
- Waiting for all but f **connections** was not enough. Operators take connections about a second before they admit, and each refused a different first part of the backlog.

## Still wrong

- At 120,000 tx/s these cores refuse for 4.6 s, which **misses** the target of 3 s. Twice that rate is more than they carry.
- A split of 6 s (`outage-split.json`) met the target before and does now, with the last refusal at 1.1 s and none unanswered. It had 7,291 and 11,437 slips, against 2,793 in one run before. We did not trace those.
- Nothing here has run on real machines or at 21 operators. The TypeScript client has the bound and the pace, with tests, and was not timed.

## The checker

`tidelab check` now [fails a run](../lab/README.md#the-report) with silence that no outage or fault explains. Silence round an outage has to pass, for the last cause in the table above. The old clients were not run under this rule.

# Cutting back

> **Replaced** by [Allowances in the clients](client-allowances.md).

## The problem

Past their peak, [21 operators](bundles-at-full-size.md) ordered a third of it, and the level swung between all and nothing. A trace of five real operators, four times a second, showed a period of 2.7 s and its cause.

1. The level is a share of the offer. But a chain that loses its lot stops, and then tries until it wins. So the offer fell, the level rose to all, and a steady level of a half would have refused nothing for long.
2. What really held clients back was their window. It shut all of them at a wait of 1.4 s, and opened all together.
3. Each refusal split the operators, and each relay made the order dearer. A gateway also sent every refused retail bundle again about five times, which counted as offer.

The fall of the healthy peak on one machine had another cause. A wait of 100 ms at the doors, just after a step in the load, began shedding. The governor took the rate before the step for the capacity, and raised it by 5% a second.
I had blamed the looser window. On a quiet host that cost little: 85,000 in the surge, against 94,000 for e555d1c, and nothing with one dead.

## Options

Both were built (219348ac). In both, the doors wait before they refuse bundles.

- **A tighter window.** While f+1 operators advise, a client keeps open only what got receipts in its usual wait and 540 ms.
- **A cutback.** The agreed level names a part of usual rates and a part of the rest, and clients drop those before they sign.

These runs are of the simulator, with five operators, eight real senders, and a scratch change that made the order the limit. A relayed unit cost it ten times as much. Each cell is one run, in percent of the peak, without the first 4 s.

| Offered | Before | Tighter window | Cutback |
|---|---|---|---|
| 1.2 times the peak | 78 | 97 | 107 |
| Twice | 37 | 57 | 101 |
| Four times | 38 | Not run | 67 |

The cutback won. A window cannot tell a queue from a longer way, and it needs a standing queue to work at all. Counting what the lane gate holds was not tried, since a cutback leaves no holes.
With 21 simulated operators it ordered 101% at twice the peak, and relayed nothing. With nine whose speeds differed sixfold and wavered by 30%, it ordered 83, 91 and 94%.

The five signals in `Sender.Admit` are gone, with the chains' window. A chain still stops behind a hole. Format 1 keeps its window.

## Keeping it steady

A cutback shows after about half a second, and what clients drop is unseen. These are runs of the model in `internal/door/admit`, at twice the peak. The figure is the deviation of each half second's rate, in percent of the capacity.

| Demand is the offer over the share left, averaged over | Clients heed in 350 ms | In 750 ms |
|---|---|---|
| 0.5 s | 58 | 71 |
| 1.5 s | 16 | 47 |
| 1.25 s, and 80% of a correction that has yet to show counts as made | 18 | 19 |
| **The same, aiming at the whole rate and not 93% of it** | 7 | 14 |

## Other changes

| Found | Change | Gain by itself |
|---|---|---|
| The backlog grows at any step, though nothing waits longer. | Shedding needs a lag 300 ms over the usual, overrun doors, or a vast backlog. | In the model, a step from 150,000 to 400,000 was cut to 75,000. Now it loses nothing. |
| The dead, and those past `MaxLag`, counted as wishing to admit all. | Up to f count as wishing for least. | Not measured alone. |
| On 21 machines the first cutback ordered 543,000 of 700,000, but 335,000 of a million. Most operators saw no queue, only lag from the slowest that was needed. | Its lumps no longer end the shedding. A lag that grows lowers the capacity. | In the model, refusals fell from 37% to under 2%. After a leap of the feed, the lag reaches 1.8 s, not 2.3. |
| Overrun doors refused at once, and holed every chain. | They too wait 0.8 s. | Offered 340,000, five operators of one core ordered 108,000 to 204,000 in five runs, against 94,000 to 122,000 in three. Runs that had not held 170,000 just before are left out. |
| A slow disk's wavering delay was excused only to its lowest. | It is excused to its highest. | In the model, shedding now ends. |

## On real operators

These are checked runs of `workloads/collapse-*.json`, with `--cores 1 --tick 8ms --sessions 2` and `--liars-lead` for lies. Two or three networks ran side by side on an idle machine with no IFMA.
Rates are thousands of calls a second, without the first 4 s of a surge or a death. "Before" is 2ef7bf0, and "now" includes the day's other gains. Every run passed the checker, and every call had an outcome.

| Trouble | Five: before | Now (two runs) | Nine: before | Now |
|---|---|---|---|---|
| None, at 80 for five and 60 for nine | 46, 48, 80 | All | All | All |
| Twice that | 44 | 103, 102 | 61 | 71 |
| The same, with no window | 20 | 35 (one run) | Not run | Not run |
| f die, and clients retry | 32 | 99.7%, all | Not run | All |
| f lie and lead, at 40% | All | All | Not run | All |
| The same, at the full rate | 32 | 98%, all | Not run | All |
| Refused from 3 s after any of these | Up to 41% | At most 3 calls | None | None |

No peak was searched for, and the surge shows that it is now over 80 and 60. So the surge is nearer 1.5 times the peak, and the deaths are below it. The first runs of "before" were also the machine's first.
With IFMA, on a shared machine, five held 150 and ordered 158 of 300. With no window they ordered 13, and were not back 3 s later (unchecked).
There, with no window, five ordered 18 of 650 after holding 130 (unchecked), and nine ordered 23 of 220 after 69 of 110. In both the generator was seconds late. **The rows with no window miss their targets.**

## What failed

- Sizing the first cutback by the surge that is feared to hide in the sockets. It gained nothing in a true surge, and a step to 110,000 ordered 76,000 against 94,000 (three runs each).
- Two ceilings on how fast a cutback eases: by the feed's recent rate, and by 8% a second. Neither lowered the lag after a leap.
- Waiting for a cutback, and for that lag, whatever the size of the surge. A model reviewer sent pulses of four times the capacity, and steady makers lost 20%. Doors now wait neither for a vast surge nor for a crowd of fresh keys. Makers then lose 7%, against 2% in format 1.
- Applying the feed's bound to the doors while clients were already cutting back. Twice the peak fell from 102% to 57%.

## What is left

- **The doors' wait helps those who ignore it.** With no window, one run ordered 24,000 where doors that did not wait ordered 52,000. On another machine three runs of each did not differ.
- **The onset is slow.** The wait reaches 2 s at twice the peak. From about three times, doors must refuse for a few seconds, and the holes cost more seconds.
- A stall of over half a second just after a step still costs about half a second of calls.
- A delay that takes the lag past 1.15 s is taken for a queue, and costs about a second of calls until it is excused.
- While few operators see the queue, the lag stands at about 1.2 s.

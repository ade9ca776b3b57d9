# Sends to a few operators, and junk

Hostile clients cost steady traders 1 to 18% of their calls at full size. This traces what each kind costs, and mends one cause. **It was not confirmed at full size.**

## What each costs

21 operators of one core played the first five phases of `hostile.json` at `--rate-scale 0.15 --time-scale 0.3`, unchecked, with the old admission. These are five runs, of 799a5473 and e076026b. A sixth had two fifths of its control refused on a starved host, and is left out.

| Phase | Steady calls lost | p99 beyond the control's |
|---|---|---|
| Sends to a few | None | 102, 122, 129, 178, 253 ms |
| Cycles | None | 65, 69, 75, 90, 401 ms |
| Junk | 0.6, 0.7, 6, 15, 15% | Seconds |

So calls were lost only where processors were full. With five operators at 0.3, replays added 16% to an operator's processor time for each steady call, and bad signatures 17%. The first is mostly old receipts, and the second the search of spoilt batches. They were 7% and 17% of the steady rate. Neither was changed here.

With allowances, five operators at 0.35 lost no steady call in any phase, in one checked run. p99 rose by 223 to 264 ms, on processors that were 80 to 90% busy, and before the change below.

## A lane waits for names that peers lack

A lane lists a trusted connection's bundles by short names. A peer that lacks one cannot store the segment until it has fetched it, so the whole lane is a round trip late. More than f such lanes hold up the watermark.

A connection earned trust with 64 calls, which a fast one sends before any peer can say that it lacked them. One that was caught had its bodies pushed for 5 s. Nobody asked for those, so it earned credit, and was trusted again. **So each hostile connection stalled its lanes every 5 s.**

Trust now begins 1 s after the credit is reached, and 1 s after a suspicion ends. Meanwhile the lane spells out the names, and peers' questions take the credit back.

Five operators of one core carried 15,000 steady calls a second. Others sent 1,500 to the two farthest, and 1,500 to one at random, for 13 s. The builds ran alternately, checked, on a seed that was not used to find the cause.

| | p99 of the control | p99 beside the hostile clients | Worst 2 s |
|---|---|---|---|
| Before | 479, 518, 547 ms | 688, 694, 705 ms | 729, 744, 744 ms |
| After (a0a76e39) | 507, 498, 514 ms | **530, 543, 522 ms** | 574, 574, 557 ms |

An honest connection pays with 1 s more of stubs, within their ration.

## Wrong guesses

- **The simulator would show it.** With nine operators and one hostile connection, p99 rose by at most 85 ms. So the cause was first put down to full processors. Real operators with idle cores showed the period of 5 s.
- **A suspect should earn no credit.** An honest one would then come back with none, and one late frame would make it a suspect again. That was not built.

## What is left

- A client can earn credit honestly, and then spend it: each 16 calls buy one that peers lack. That costs others up to a round trip between operators.
- A crowd's light connections use up the ration for probation. Past it a new connection's first 64 calls go by short names.
- Admission counts a call only at the doors that it reached, though every operator pays for its relay.

# Takers passed a maker that each stall caught on its way back

| | |
|---|---|
| Found by | A model tester of [spells that recur](spells-that-recur.md), on real processes. |
| How it showed | Five operators paused for 500 ms every 3.1 s, and a maker 110 ms away lost its connections unseen each time. A taker that was sent 2 s after its cancel went first, in 1 of 4 rounds. It took four stalls. Before 63abae58 no taker went at all. |
| Cause | A later spell only stopped the makers' time. But a way back that is cut begins again, and takes about 2.5 s: to miss an answer, probe, dial, get the proof of never, and place another cancel. |
| A second cause | All three clients doubled their second of patience after each connection that never spoke, as on a thin line. A connection that dies soon after its greeting is one of those. So a maker could need 5.7 s after the last stall. |
| Fix | No earlier wait ends until 3.25 s have passed with no spell that did harm or had a full door. Clients double only the time that they allow for bytes, so small frames keep the one second. |
| Test | `TestACancelGoesFirstThoughEachStallComesBeforeItsMakerIsBack` and `TestConnectionsThatNeverSpokeDelayADialOnlyBehindALargeFrame`, with twins of the second in TypeScript and Python. |
| Cost | Such spells hold takers for as long as none leaves 3.25 s, where stalls had to take over a fifth of the time. So do a stranger's well signed cancels, if they fill the doors of more than f operators that often. On a line far below 32 kB/s, a cancel beside a middling frame can cut a connection once or twice more. |

No rule gives both there, since a maker can really be caught each time. So the cancel wins.

The 3.25 s is `ResendWithin` and one look of the client's. It therefore also covers a client of 0.7.0 whose copies are turned away 3 s apart, though that is only argued. It is about the most that pauses of 400 ms every 4 s leave.

## Results

Simulated makers were 20 to 200 ms away, and lost all connections in each stall. Those lasted 400 to 800 ms, and came every 2 to 4.6 s for 11 s.

| | Races that takers won |
|---|---|
| Before | 5 of 54 |
| With the unbroken time alone | 3 of those 5 |
| With both changes | 0 of 50 |

On real processes, with two operators paused for 400 ms every 4 s, takers waited 6.1 s at the median and 8.2 s at most. That had been 5.1 and 7.1 s.

`TestTakersGoOnAndPassNoCancelThoughShortStallsRecur` keeps its draws. But stalls that leave under 3.6 s now end after 11 s, since takers are meant to wait for them.

## What is left

A maker that is over about 160 ms away needs more than 3.25 s. It can still lose if it is caught in stall after stall, about 4 s apart. In a draw aimed at that, takers won 13 of 40. `TestACancelGoesFirstThoughItsMakerIsCutOffInStallAfterStall` now shows this case. A longer time would hold takers under pauses of 400 ms every 4 s. Only a client that is back sooner can narrow it.

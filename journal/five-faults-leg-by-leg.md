# Five faults, leg by leg

## The problem

With five dead or lying, the burst's wait was hundreds of milliseconds over the map's floor, and nobody knew where. Each operator now sums how far eleven **legs** trail its clock, and which lane holds the watermark back. This prints them:

    tidelab trace runs/*/record/operator-* --match 'leg_lag|lane_awaited'

## Where the time goes

These are mean lags in ms at the median operator, on 21 fairly quiet Zen 5 machines at 93d63076. Each column is one unchecked run, or a phase of one.

| Leg | Five dead, 150,000 | Five dead, 400,000 | Five reverse | Five plant cycles |
|---|---|---|---|---|
| The own lane is signed | 14 | 15 | 21 | 19 |
| n-f lanes are heard | 148 | 159 | 164 | 176 |
| They are stored | 156 | 177 | 193 | 184 |
| The proposal has come | 182 | 208 | 315 | 248 |
| It is certified | 338 | 397 | 427 | 382 |
| It is final | 465 | 555 | 593 | 531 |
| The oldest pending call's key | 519 | 602 | 753 | 790 |
| A call's p99 | 710 | 937 | 1,425 | 1,024 |

- **With five dead, the burst costs 90 ms, and most of that is fetching.** A quorum needs Sydney or São Paulo. A client's lost packet holds its stream up for a round trip, and those two have no near peer to ask. They prepared 63 and 76 ms after the proposal came, and the others after about 20.
- **Liars cost 100 to 260 ms in the order,** since cycles wait for `hold` for reports that they omit.
- **The reversers' first 3 s** had one of them as leader, until its lane was put out.
- Syncs and passes took a few milliseconds. Relays were 2% of listings.

## What was mended

**Forks were fetched one after another.** When five liars began to fork, nothing was certified for about 1 s, a leader was deposed, and 68,000 calls were refused. A voter judges blocks in turn, so it learnt that it lacked a lane's branch only once it had the last lane's. It now asks for the newest proposal's branch of every forked lane at once. In `TestForksThatSplitTheVotersHoldUpNoCallForLong` the longest wait fell from 1,145 to 490 ms, against 355 with no liar. Always asking the leader too, or using no carrier, gained nothing.

**A change of leader made half of the operators rewind.** They had [ordered the old leader's last blocks ahead](ordering-before-the-certificate.md), and the new one passed over any block that far voters had left without preparing. Under load a rewind put the order 0.5 to 1 s behind, and in one run the new leader was deposed a second later. It now builds on whatever valid blocks have just come. In `TestALiveLeaderIsReplacedWithoutRewinds`, six of 20 rewound, and now none does. Neither mend has been played at full size.

**One slow machine's lane** was [postdated](postdating.md), but that is removed.

## Two slow machines

With five dead, the second slowest machine is needed for every vote, and nothing here helps it. With two machines at under half of their speed, 28 to 67% of the burst got through, with postdating or without. The traces show a loop.

1. **It stalls.** One stall of 1.3 s was a single garbage collection. A busy machine never gets to touch its heap's room, so one collected every second, where a prompt one did every seven. Touching and collecting took about 35% of it. These runs begin 16 s after the process, which flatters no slow machine.
2. **It fetches what lies in its own sockets.** After a stall, nearly every answer brought nothing new. The answers are checked on the link, so that peer's segments waited 0.6 s behind them.
3. **The stall starts a limit, and its door then refuses what others admit.** It refused 5,000 to 8,000 calls a second unchecked, where a prompt door refused 2. Each must then be fetched.
4. **It never counts as trailing,** since no block becomes final without it. So it stays in the dearest state. One relayed 20,000 to 108,000 units a second while its doors were prompt, and stored segments over 2 s late.

These were tried on five operators, with one dead and one slowed to a quarter or so. That machine's noise was larger than any gain: the same build ordered from 34 to 100%, and less when it was busier.

| Tried | Result |
|---|---|
| After a stall, wait for the doors for as long as they trail | Ordered 79, 100, 80 and 46%, against 57, 100, 77 and 79. Not committed. |
| After a stall, fetch nothing for a segment that lacks over a quarter of its runs (945d3078) | It asked for about half as many runs. Segments were stored after 781, 605 and 447 ms, against 428, 443 and 808. Removed. |
| It trails once a quorum less one have voted 0.4 s further | Its relays fell to a quarter or less, and it ordered more in four pairs of five, all on an overloaded machine. `TestASurgeIsFinalInTimeWithOneDeadAndOneSlow` no longer showed its bug. But one draw of `TestASurgeCollapsesNothingThoughWorkIsDear` carried 1,191 a second of 1,200. [A later form](five-die-in-the-step.md) is in use. |
| A door's meter ignores the door's own backlog | It still refused far more than the others. Not committed. |

## Not built

| Option | Why not |
|---|---|
| The leader spells out its stubs to operators that have no near peer | It would save about 45 ms by the map. But each such link would carry 12 MB/s, too much for [copies](lossy-links.md), so its own lost packets would stall it an eighth of the time. |
| A tighter limit on a leader's lag | A lying leader can still add about 340 ms for good, which **misses** the p99 of 1 s. It looks just like an honest leader with a cut link, which must keep its seat. |
| Await no lane that often omits | A liar would report just before `hold` ends, and a client could get an honest lane passed over. |
| A short machine skips receipts, feeds and its archive | They are about 5% of its profile. |

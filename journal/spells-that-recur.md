# Spells that recur

> **Replaced** by [one wait for makers](one-wait-for-makers.md).

This mends [short stalls that hold takers for good](bug-short-stalls-hold-takers-for-good.md), and two cases that [cancels through any stall](cancels-through-any-stall.md) left open. Makers have since got [an unbroken time](bug-stalls-cut-a-makers-way-back.md) too, which changes the results below.

## The problem

An operator had one wait, of about 5.5 s, and each break began it again. So breaks under 5.5 s apart let no mark out. A pause of 400 ms beside any ended connection was a break, and so was any urgent frame at a full door.

To mark what was final before the second break is not safe by itself, since the second can catch the same maker again.

## The rule

Each spell has a wait of its own, for the blocks that became final before the next began. A later spell sets that wait back by what it could have cost a maker on its way back.

| The later spell | What a maker may have lost | The earlier waits |
|---|---|---|
| The operator refused all cancels | A copy, with up to 3 s to the next | Begin again, as in 0.7.0 |
| A cancel came late in a stall, or a door stayed full for 300 ms | That cancel | Last until 2 s after its proof exists |
| A connection ended in a stall, or a door was full | That time | Stand still meanwhile |
| A stall with no sign of harm | Nothing that can be seen | Go on |

**A full door** checks the last signature of a cancel that it turns away, at most once in 300 ms. A forgery ends its connection and holds nobody. That alone would cure nothing, since keys are free, so a full door is also only a lesser spell. It lasts while the door turns *anything* away: a maker's copies are the only cancels that a door may see, and the gaps between them are no sign of room. All three clients now offer a refused cancel again within 500 ms, where their pauses doubled to 3 s or more.

**Any stall is a spell.** That was too dear while spells could hold takers for good. It saves a maker whose connections die unseen. Lanes rest between ticks, so a stall with no sign of harm must last a tick longer to count.

**Bunched blocks** are dated apart for up to 2 s, not 300 ms. A longer stall of the leaders is a spell anyway. Makers 650 to 850 ms away had lost 5 of 12 aimed races.

| Other design (all only argued) | Why not |
|---|---|
| Wait for an unbroken 3.4 s, the least that a maker needs | Pauses of 400 ms every 4 s leave 3.2 s. |
| Follow each harmed account or address | A busy maker is harmed in every stall, and a stranger can be. |
| Keep a reserve of credit for cancels | A pulse that fills the door can fill that too. |
| Read no more from a stream, in place of refusing | Its cancels wait unstamped while the frontier goes on. |
| Count the time of listening as the makers' | Takers would go on with stalls half as far apart. But makers that lose their connections in each needed over 10 s there. |

## Results

`TestTakersGoOnAndPassNoCancelThoughShortStallsRecur` repeats a stall and its mishap without end, while clients come and go. A harsher draw of 300 races had stalls of 350 to 750 ms, half of the cancels with the least lifetime, and three fifths of the makers losing their connections in *every* stall.

| From one stall's start to the next, in its lengths | Races | Takers still held after 20 s | Mean wait of the rest |
|---|---|---|---|
| 3.3 to 4 | 64 | 56 | 12.2 s |
| 4 to 4.5 | 46 | 9 | 11.1 s |
| 4.5 to 5 | 53 | 1 | 9.9 s |
| 5 to 6.3 | 137 | 0 | 8.8 s |

I had expected the wait to grow smoothly. It has an edge, since an entry cannot give a lag of over 9.9 s: marks that trail by more release nobody on a busy feed.

Takers won 2 of the 300. Both makers were over 130 ms away, had cancels of 500 ms, and lost every connection unseen in every stall. They needed 16 and 17 s. Before, they won because no taker went at all. No wait that long can release takers, so no rule at the operators gives both. `TestACancelGoesFirstThoughItsMakerIsCutOffInStallAfterStall` shows one. A longer life for a cancel that follows an expired one (only argued) would move the spacing at which that happens, and not end it.

On five real operators that shared two cores with their clients, a taker was sent every 50 ms for 24 s. Each row is one run, and the trouble came at two operators. Those that were not released had been sent in the run's last seconds.

| Trouble | Before | After |
|---|---|---|
| None | Not run | 463 of 469 released, with a median of 0.32 s |
| A pause of 400 ms every 4 s, while clients come and go | 7 of 463 | 407 of 471, 5.1 s, and at most 7.1 s |
| The same every 2 s | Not run | 280 of 470, 8.7 s, and at most 10.2 s |
| 40 forged cancels of 1,024 accounts every 4 s | 17 of 468 | 462 of 469, 0.67 s, and at most 1.5 s |
| The same, well signed | 18 of 459 | 440 of 455, 3.9 s, and at most 10.1 s |

**Cost.** Each stall of 300 ms at over f operators now delays takers by about 5.5 s, though no client was seen to suffer. After a late block, takers are as late for 2 s more. Nothing is added for each bundle.

## What is left

- Stalls at more than f operators hold takers for as long as they come under about 4.5 lengths apart, with connections ending beside them. So do spells under about 3 s apart in which cancels die or load is shed. There a maker can really be caught each time, and the cancel wins. `TestTakersGoOnThoughTwoOperatorsPauseForAThirdOfTheTime` is expected to fail.
- A stranger with well signed cancels can delay takers by about 6 s with each pulse that fills the doors of more than f operators.
- A client of 0.7.0 pauses for up to 3 s between copies, so pulses at just those times could keep a long-lived cancel out.
- A maker that is cut off for over about 2 s in all, while the operators are well, is not waited for.

A door tells its core that it is full in a new optional message. A core of 0.7.0 skips it.

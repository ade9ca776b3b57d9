# Short stalls that recur hold takers for good

[Spells that recur](spells-that-recur.md) has the fix, its cost and what is left. A model tester of [the rule for stalls](cancels-through-any-stall.md) and of [room for cancels](room-for-cancels.md) found it on five real operators, which shared three busy cores. A taker was sent every 50 ms, with a delay of 200 ms. Receipts kept coming, and each row is one run.

| Every 4 s, at two of the operators | Release 0.7.0 | Before the fix |
|---|---|---|
| A pause of 400 ms, while ordinary clients come and go | All 396 released, within 0.76 s | 322 of 396 still held after 20 s |
| 40 forged bundles of 1,024 accounts each, with the urgent mark. That is 2.5 MB/s in all. | All 314 released, within 0.90 s | 257 of 313 still held after 16 s |
| The same bundles without the mark | Not run | All 314 released, within 0.96 s |

## Cause

Each break holds an operator's marks for about 5.5 s, and the next break starts that time again. So breaks that are under 5.5 s apart let no mark out. That was so before, but a break took a stall of about a second.

- A stall of 300 ms is now a break if any connection ends beside it.
- A door that is full for an instant counts a break for any bundle with the urgent mark. It has checked no signature or pass by then.

`TestTakersGoOnThoughTwoOperatorsPauseBrieflyEveryFewSeconds` and `TestAForgeryThatAFullDoorTurnsAwayHoldsNoTaker` show the two.

# One level, and who is served in an overload

> **Replaced** by [Allowances](allowances.md).

## The problem

[Two controllers](advice.md) and [two overrides](reopening-the-door.md) steered one rate, with 27 timing constants, and shed the heaviest accounts first. Accounts are free, so a flood with
a fresh key for each transaction looked light, and a maker of 100 tx/s lost 97%. Bytes were free too. And a lagging operator wished for a level of zero, so with f liars it shut every door.

## Choices

| Question | Options | Choice |
|---|---|---|
| What is protected | Equal shares by account; the feed's history | The history. Every operator has it, and a fresh key has none. |
| When histories do not fit | Cut those furthest above their history; one factor for all | One factor. On paper the first lets many small accounts, each with its slack for noise, outrank a maker. |
| History in an overload | Goes on; stands still | It stands still, or a flood earns protection by what it gets through. |
| Its table | The count-min sketch; tagged buckets | Buckets of four, the lightest giving way. A sketch's error is about one a second for each key, which is all that a fresh key sends. |
| Chosen IDs | Classes of luck; a lot from the signature, or from the whole frame; a secret salt | The salt, agreed by phase king in the poll. Any public function of a frame can be searched through one member. A liar can leak the salt. |
| The poll | The (f+1)-th lowest; the median | The median, and shutting is no longer a wish. |
| The advice | The level itself; a cap on each account | The cap, as documented, with the usual rate added by the client. A client that held back the door's own share would lose it twice, since it cannot know the lots. |

So the level is three numbers and a salt, not the one number first planned. The advice is a feedback of five lines on the governor's rate.
There are 10 timing constants, but no fewer lines: 1,064 against 985, with reserved rates, histories and the salt added.

## What failed in the model

| Tried | Result |
|---|---|
| Excusing the least queueing of the last 6 s | A real queue crept up, to a lag of 1.9 s after a minute. Only a delay that stays while the feed carries less is excused. |
| Starting to shed by the lag | The lag reached 2.1 s at twice the capacity. A backlog that grows shows sooner. |
| Trying twice the capacity after 2 s of short queues | The advice ran away, and the lag swung to 1.1 s. It is now 30%. |
| No calming of the level | Operators disagreed on 12 to 15% of what was admitted, when all accounts share a frame. |

## What only real processes showed

I first took the capacity from what the watermark had passed, as the old governor did. The operator nearest a flood lists it early, so its watermark runs ahead of the feed, and it read 17,600 for 11,000.
Long blocks also looked like stalls, which ended the shedding. The door shut twice in 15 s, and promise 4 broke. The capacity now comes from the feed itself (23bf259). One false reading also used to last for ever; it now fades.

## Figures

Five real operators with worldwide delays, one run each, on a shared machine. A scratch change made sealing sleep 100 µs a transaction, so the capacity is 10,000 tx/s and processors are to spare.

| Case | Result |
|---|---|
| `workloads/fresh-keys.json`: 4,000 tx/s and a flood of 20,000 | Makers lost 0.1%, retail 35% and the flood 71%. 97% of the capacity was used. The worst second's p99 was 2.0 s, at the onset. |
| 20,000 tx/s, ignoring advice | 95% of the capacity, and no refusal 1 s after it ended. The onset's backlog took 8 s to work off. |
| The same, heeding it | 100%. The p99 stayed at 1.2 s or more. |
| `workloads/reopening.json` at 4,500 tx/s | No refusal 2 s after the split healed or the operators restarted. |

Every promise held in those. In the model, a flood that built a history over 1, 100 and 5,000 keys left makers 81%, 70% and 51%, against an average of 50%.
Beside clients that ignore advice, those who heed it got 89 to 97% of the average.

## Still wrong

- **When processors are the limit, twice the capacity collapses.** On one core each, five operators carried 88,000 tx/s. Offered 176,000 by clients that ignore advice, they ordered about 20,000, and
  557,591 transactions broke promise 4 (one run). The cores stayed full while nothing was admitted. The likely cause is that the door checks all that it reads before the desk refuses it. The cure that I would try: give the door the level and
  each stream's best recent chance, and let it refuse unchecked what draws a higher lot. The desk would have refused just those. [That was half of it](full-processors.md).
- A lane's room is 491,000, and a pause of 1.5 s at 400,000 tx/s needs 820,000. That is an agreed rule, so no controller can help.
- An account that sends once a minute looks new, and so does a maker for its first 15 s or so.
- The door still refuses up to 8% of the offer when all clients heed the advice, since the advice cannot reach light accounts or usual rates. The old one refused none.
- An older client holds a maker to the advice alone.

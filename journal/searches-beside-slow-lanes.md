# Searches met what they had ruled out, and still cost more beside many slow lanes

**Problem.** At full size, once a few machines listed late and in part, the order went from 35% busy to full. `TestASearchMeetsFewEntriesThoughLanesDisagreeBySeconds` was an expected failure, at 225 entries for each output.

**Result.** That test passes. Late lanes cost little, but lanes that list only part of each frame cost twice as much as healthy ones, and ten of them over five times. **So the cost is not flat.**

## The bug

A search for the lowest blocker narrows its query as it finds lower keys, and then looks at a tile again. If the query on keys left nothing there, `narrow` kept the tile's earlier hits.
So the search went on through all the blockers in that part of the tree. Each was still checked exactly, and the output was right. A print of one search's finds showed it.

| Entries met for each output, in that test | |
|---|---|
| Before | 225 |
| With the fix | 150 |
| A first search with no shortlist keeps 8 suspects, and not 64 | Under 60 |
| That alone, with 4 | 154 |

## The other changes

All are in e782ed82 and 8a976077, and none can affect the output.

| Change | Gain by itself |
|---|---|
| Up to 2f lanes are doubted, and not f. The tree had split on a slow lane when more than f were slow | Tiles from 358 to about 170 with ten late, and from 159 to 121 with ten that relay |
| A shortlist holds 128 blockers, and not 48 | Searches from 2.4 to 1.6 a unit with ten late, and from 1.9 to 1.4 with five dead and one that relays. Time within the noise |
| Only inner tiles count towards a rebuild | Not timed by itself. Rebuilding four times as often saved a tenth with sessions, and cost an eighth with clients apart |

## Figures

[The method](a-grid-of-stamps.md#method) is the grid's, whose gain these include. Times of different rows come from different minutes, so compare the tiles. The cases are `BenchmarkRetail`'s.

| Case | Before, µs a bundle | Now, as a share | Tiles |
|---|---|---|---|
| Sessions, healthy | 2.1 to 2.2 | 0.70 to 0.76 | 3.5 |
| One late by 3 s | 2.5 to 2.6 | 0.71 to 0.72 | 4.1 |
| Five late by 1 s | 2.1 to 2.9 | 0.68 to 0.71 | 4.0 |
| Ten late by 1 s | 2.7 to 3.0 | 0.75 to 0.76 | 16 |
| Five dead, and one late | 1.9 to 2.0 | 0.70 | 5.2 |
| Five dead, and one relays half | 2.1 to 2.8 | 0.76 | 16 |
| Five list half | 2.9 to 4.2 | 0.78 to 0.81 | 21 |
| Six relay half | 4.1 to 4.3 | 0.80 to 0.86 | 28 |
| **Ten relay a third** | 10.7 to 11.3 | 0.77 to 0.79 | 118 |
| Clients apart, healthy | 3.1 to 3.9 | 0.88 to 0.91 | 38 |
| Clients apart, five dead | 4.5 to 5.5 | 0.87 to 0.91 | 50 |
| **Clients apart, ten late** | 19 to 28 | 0.55 to 0.56 | 167 |

`TestSlowLanesMatchTheReference` plays such shapes against the reference, on every kernel and through restores.

## What failed

- Judging lanes by the median alone doubted honest ones, whose neighbours in the output come from other sites. A lane beyond the first f must now differ by more than distance explains.
- Shortlists of 400 or 1,000 cost up to half as much again with sessions, since each blocker that is judged needs its row.
- Keeping one or two suspects searched again too often, and cost 15% with five dead.

## What stands in the way

A lane that lists part of a frame cuts it, so each bundle takes its own search. If the valve opens too, a bundle with many weak blockers takes three or four.
With five dead and one needed machine at half its speed, 21 machines spent 76% of the stage in the rule, and 26% in comparing tiles. `TestAnOutputTakesFewTilesThoughManyLanesAreBehind` is the expected failure.

The search for what an output owes is 12% there. It could be put off while the batch stays open, since no later report changes who blocks an output. All of it would fall due at a checkpoint, so it was not built.

# Liars who plant cycles win close races (open)

| | |
|---|---|
| Found by | The searching adversary of `lab/races`. |
| How it showed | [The figures](../docs/fairness.md#tilt): one liar overturns leads of up to 3 ms, and five up to 65 ms, or 95 with loss. On real processes one liar won none of 1,217 races. |
| Cause | Staggered sends make cycles whose edges are stronger than a short lead that a liar disputes, and some edge of a cycle must be cut. |
| Fix | None beyond the weighing of the third edition, which took one liar from 25 ms to 3. |
| Test | `TestLiarsOverturnNoLead`, expected to fail. |
| Cost | None. |
| Tried and failed | [Tilt under planted cycles](tilt.md) has the rules that were tried. None did better overall. |

# A follower that was frozen with its stopwatch ignored the time that it then heard (partly open)

| | |
|---|---|
| Found by | What [the fix for a step of the clocks](bug-step-hides-a-trailing-upstream.md) left open. |
| How it showed | After a pause that stopped its stopwatch too, a follower was ready for 2.75 s and a gateway for 8 s, though fresh Heads and signed clocks were an hour ahead. |
| Cause | Each went by the youngest evidence that it had met, and dated that by the stopwatch alone. |
| Fix | A check of the clocks ends any earlier one that it outruns by over 250 ms. A claim is dated by its node's latest Heads too. Both can only make the feed seem older. |
| Test | `TestAReaderWhoseStopwatchStoodStillIsBehindFromItsNextCheck` and `TestAFollowerWhoseStopwatchStoodStillIsBehindFromItsNextHeads`. No real machine was frozen. |
| Cost | When the operators' clocks step ahead, a follower is behind until it has a block from after the step. |

**Left.** It is wrong until it next hears from the operators. That is a round trip and up to about 0.5 s, or 1.3 s at a gateway, and the whole limit if it wakes cut off. Nothing in the machine shows such a pause, so only a round trip for each answer would end that. Through a follower with `--via` each takes up to 250 ms a hop, for every `not_found`. `expired` does not depend on the stopwatch.

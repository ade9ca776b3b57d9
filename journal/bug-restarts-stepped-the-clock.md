# Restarts under a bad time server pushed the network's clock ahead

| | |
|---|---|
| Found by | A model tester of [the fix for sleep and jumps](bug-n14-sleep-and-jumps.md), which caused it. |
| How it showed | With all wall clocks an hour fast for 7 s, two of five operators restarted. All five stepped an hour ahead, and stayed there. After the first fix, three that restarted took each other's time, and one killed its lane with it. |
| Cause | A step needed f+1 peers and the own wall clock. But a peer that has just started answers with its wall clock, so all three were one time server. |
| Fix | A probe says whether its clock has been set by peers, and only such clocks vouch for a step. They also outweigh the rest at a start, which waits up to 2 s for more answers while one of them disputes the time. If no more than f ran on, they cannot be told from liars, and the wrong time wins. So it does at a starter that hears 2f+1 other starters before any that ran on. Both take more than f wrong wall clocks. |
| Test | `TestRestartsUnderABadTimeServerStepNobody` |
| Cost | One byte in a probe. A liar can add 2 s to a start while a peer is absent and at most 2f run. |
| Tried and failed | Nothing. |

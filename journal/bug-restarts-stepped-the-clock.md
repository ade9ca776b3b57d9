# Restarts under a bad time server pushed the network's clock ahead

| | |
|---|---|
| Found by | A model tester of [the fix for sleep and jumps](bug-n14-sleep-and-jumps.md), which caused it. |
| How it showed | With all wall clocks an hour fast for 7 s, two of five operators restarted. All five stepped an hour ahead, and stayed there. |
| Cause | A step needed f+1 peers and the own wall clock. But a peer that has just started answers with its wall clock, so all three were one time server. |
| Fix | A probe says whether its clock has been set by peers, and only such clocks vouch for a step. |
| Test | `TestRestartsUnderABadTimeServerStepNobody` |
| Cost | One byte in a probe. |
| Tried and failed | Nothing. |

# A flood of long calls filled the heap before a budget held

| | |
|---|---|
| Found by | `TestAFloodKeepsEveryProcessWithinItsMemory`, on many cores. |
| How it showed | A core took 270 MiB of its 256. |
| Cause | Bodies in the pool held the memory. Only the budget bounded them, and it takes some tenths of a second to hold a flood. The memory's budget also lapsed whenever little was offered, and meters hide what they refuse. So the flood came back unchecked every two or three seconds. |
| Fix | The memory's budget stays while the level sheds. Calls of over 256 bytes also have a hard bound, by the node's memory. Short calls never meet it. |
| Test | `TestAFloodThatMemoryHoldsDownNeverReturnsUnchecked`, `TestLongCallsCannotFillTheMemoryBeforeABudgetHolds`. Both fail without the fix. |
| Gain | A copy of the test that takes heap profiles ran three times each way, alternately, on 32 quiet cores. The heap in use at the fullest profile fell from 191-211 MiB to 118-156. Resident memory fell from 227-237 MiB to 223-224, which is about where the collector lets any busy heap go. The 270 MiB did not repeat. |
| Cost | About half as much of that flood is ordered. Operators may differ over frames at the hard bound. |
| Left | The flood still comes in pulses. The level seems to open while meters' debts keep it quiet, but that was not traced. The door takes 116-121 MiB of its 128, before and after. |

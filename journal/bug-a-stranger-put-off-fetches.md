# A stranger made a door look busy, and its operator fetched 2 s late

| | |
|---|---|
| Found by | A model tester, on five real operators, in code that no release has. |
| How it showed | One operator was dead. A stranger sent another 60 bundles a second, each in one write of exactly 64 KiB. It sent the other three 300 small ones. Bystanders then waited about 1 s on average and over 2 s at worst, and the budget fell to its least. With writes 100 bytes shorter, or with 0.7.0, they waited 0.16 s. With none dead it cost little. |
| Cause | A socket counts as backlogged while every read fills its room, and its frames then count as 250 ms late. So the doors' wait was over 100 ms, though they were idle. The operator [left to them](late-alone.md) what its peers had listed, which never came. |
| Fix | To check a call twice harms only an operator that is short of processors. One that uses under half of them, and need not wait for them, now fetches at once. |
| Test | `TestNothingIsFetchedThatLiesInTheSocketsOfBusyDoors`. In real runs on a quieter host, the mean wait was 880 ms before, 42 ms after, and 46 ms with 0.7.0. |
| Cost | None showed in `TestStudyALateMachine`, over three seeds. Where signatures are dear, its figures are the same. At a third of the speed it ordered 2,690 a second against 2,610, and the longest waits were 4.2 to 4.5 s against 3.7 to 4.6. It was not played at full size. |

## What is left

- **An operator that is short of processors** can still be made to wait in this way.
- **A true flood at one door passes for a shared load.** Peers relay what that door admits, so their lanes list as much as it has checked. What it refuses unchecked is not counted, and a bundle of 20 signatures counts as one. `TestAFloodThatPeersOnlyRelayIsNoSharedLoad` shows the first of these.

In the runs of that flood, one operator was dead, and the flooded one had a third of a core. Its lane was up to 0.8 s late.

| Bystanders' mean and longest wait, s | 0.7.0 | Now |
|---|---|---|
| The flood alone | 0.5 to 0.8; 1.8 | 0.9 to 1.3; 2.7 |
| With 300 calls a second that miss that door | 0.7 to 0.8; 1.7 | 1.5 to 1.7; 3.0, and a fifth were held back |

## What failed

We left out of each peer's load the bodies that it had fetched from this operator. That passed the test, but changed nothing on real operators, whose peers' loads still matched their own. Peers may have fetched from each other. A cure may need each operator to tell what its own doors are offered.

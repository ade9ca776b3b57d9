# Five die in the step

## The problem

On fairly quiet machines, five operators died 3 s into the step from 150,000 to 400,000 tx/s, and 76% of the step was ordered (`aftermath.json` at 37419bc2). We suspected dead leaders in a row, or fetches of the dead lanes' last segments. **The trace shows neither.** No view changed.

| Seconds after the deaths | What happened |
|---|---|
| Before | Two of the 16 that would be left were already full. They were still touching their heaps, with 0.7 of a core. Two others lost more to their hosts, had warm heaps, and kept up. |
| 0.5 to 2 | Those two doors went 0.15 to 0.3 s late, and the feed 1.1 s. A limit began, with a budget of 1,400,000. One late door refused 19,000 to 40,000 calls a second under it, and the prompt ones none. |
| 2.5 | The budget fell to 147,000. A late door refused 60,000 units a second, and a prompt one under 5,000. Its node then had to fetch as many. |
| 3 to 5 | Most chains had a hole at those two, so they held what clients sent and relayed what peers listed. Their voters made 5 to 20 passes a second, and stored segments 1.2 to 2.6 s late, beside idle cores. Neither counted as trailing. |
| 5 to 6 | All doors shut, and the backlog was worked off. |

Every cut needs all 16 lanes, but a certificate needs 15 votes. So the slowest machine sets the watermark, and the second slowest the votes.

## What changed

**An operator with more than the default `memory` touches a burst's heap while it is idle.** On those hosts a GiB took about 4 s of a core, and the step needs 3.4 GiB. So an operator that began at 150,000 was still at it 15 s later. In every later run all operators had it before the load, and the slow ones spent 0.4 of a core in the kernel, not 1.2. Its gain in calls was not measured apart, since those were other machines. At the default it would make a local network hold gigabytes, so [the old rule](touching-memory.md) stands there.

**An operator trails once most others have voted 0.4 s further.** It then relays nothing, and refuses a bundle that is out of turn. [The first trial](five-faults-leg-by-leg.md#two-slow-machines) had three faults, which this mends. Three slow machines hid each other. An operator that no quorum needs may never commit, and then trailed for good. And one long block made the later half of its voters trail.

**A pass takes up to eight rations of the peers' work after a long one.** It takes every client's frame, and took only 64 lane messages and 65,536 waiting entries. At ten passes a second that is less than 15 lanes bring.

## A trade-off

These are unchecked runs on 21 machines, in three sets. In most, several hosts took a quarter to a half of the time, so they are really six or seven faults. Each cell has the percent ordered in the step, and from 3 s after it. Some runs also had the looser meter below, and the governor changed between the sets.

| Build | Five die in the step | Five are dead before it | `step-die-slow.json` |
|---|---|---|---|
| Neither trailing nor rations | 61, 78; 38, 9; 58, 38; 51, 39; 58, 69; 100, 100 | 80, 100; 53, 52; 70, 100; 82, 100 | 40, 42; 33, 31 |
| Both | 64, 95; 65, 99; 71, 99; 72, 86; 82, 89 | 64, 100; 28, 49; 64, 93; 76, 97 | 36, 97 |
| Rations alone | 57, 59; 84, 100 | 100, 100; 44, 100 | |

**We kept both, because trouble then outlasts its cause less.** Over seven pairs they ordered 87% of the ordinary load afterwards against 70%, and 3 points less of the step. **They lost all four pairs with five dead before.** The choice was close, and their author would have landed neither. In the two losses that we traced, hosts took more in that run. But a trailing node also waits up to 1 s for its own doors before it fetches, which is wrong when blocks wait for it. That is the next thing to try. Rations alone showed no gain. The one run that ordered all of the step as five died had neither, and a p99 of 1.9 s.

On one quiet machine, nine operators had one core each. Two died in a step to 60,000, and one ran at 0.5 or 0.6 of its speed. Each build ran twelve times, in turn. Six lanes at that rate never fill a pass.

| Build | Ordered, mean and range | The slow one's relays |
|---|---|---|
| Neither | 91%, 65 to 100 | 23,000 |
| Trailing | 92%, 79 to 100 | 17,000 |
| Both | 92%, 74 to 100 | 12,000 |

## What lost

Three changes to a late door lost. A door cannot tell whether it alone is late, and when all are, they must refuse at once.

| Tried | Result |
|---|---|
| It admits a connection that is far within its allowance (84485c6d) | Of 2,000 frames it refused none, and had refused 978. But beside the governor's last changes, one draw of `TestASurgeCollapsesNothingThoughWorkIsDear` carried 1,048 of 1,200. Removed. |
| Its meter ignores its backlog, and it never thins frames | With trailing, nine operators ordered 44,000 a second against 47,000, in twelve runs each. The simulator ordered 65 to 88%, against 71 to 89%. |
| The backlog only comes out of the meter's burst | `TestASurgeThatHidesInTheSocketsIsMetAtOnce` failed. |

That same draw had failed the first trial of trailing, and passed with it on later code. We did not find why it is so near its limit.

## What is left

**The target of 99% is missed wherever a needed machine cannot carry the step.**

- **Two machines that are already seconds behind stop the feed for 3 to 10 s** when five die. One must fetch and check all that was admitted until the doors shut. It took in 545 MB for that, and we reckon that over half was second copies of segments.
- **Bundles wait at the gate after the doors reopen.** They follow one that expired meanwhile, so their turn comes only with the horizon. Every operator held 65,000 to 77,000 a second and evicted as many, which took half of its voter. The budget does not count them, since one client could then set it. With a lower budget at the reopening, two runs had at most 11,000 a second.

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

**A late door admits a connection that is far within its allowance.** Its meter lowered every frame's chance for the door's own backlog, however large the allowance was. In `TestALateDoorAdmitsAConnectionThatIsFarWithinItsAllowance` it refused 978 of 2,000, and now none.

**An operator trails once most others have voted 0.4 s further.** It then relays nothing, and refuses a bundle that is out of turn, which leaves its voter to the segments and votes. [The first trial](five-faults-leg-by-leg.md#two-slow-machines) had three faults.

- It asked for a quorum less one ahead, so with three slow machines none trailed.
- An operator that no quorum needs may never commit, and then trailed for good. What a certificate covers now counts as voted.
- One long block made the later half of its voters trail. The first block that waits no longer counts.

**A pass takes more of the peers' work after a long one,** up to eight times as much. It took every client's frame, but only 64 lane messages and 65,536 waiting entries. At ten passes a second that is less than 15 lanes bring.

## Results

These are unchecked runs on 21 Zen 3 machines, of which two to four lost a quarter to a half of their time to their hosts. One often trailed even at 150,000, so these are really six or seven faults. Each cell has the percent ordered in the step, and from 3 s after it.

| Five die in the step | Runs |
|---|---|
| Warm heaps only | 61 and 78; 58 and 38; 38 and 9 |
| Also the first trial of trailing, and a looser meter | 76 and 84; with another governor 64 and 85, 40 and 11 |
| Also trailing by a majority, the meter and the passes | 64 and 95; 65 and 99 |
@@LATER@@
The runs with 38 and 40% lost calls even before the step. With five dead beforehand, one pair gave 80% without the last row's changes and 64% with them. Hosts took half of two needed machines in the second, and a third of one in the first.

**On one quiet machine the last two changes gained nothing.** Nine operators had one core each, two died in a step to 60,000, and one ran at 0.5 or 0.6 of its speed. Each build ran twelve times, in turn.

| Build | Ordered, mean and range | The slow one's relays |
|---|---|---|
| Neither | 91%, 65 to 100 | 23,000 |
| Trailing | 92%, 79 to 100 | 17,000 |
| Both | 92%, 74 to 100 | 12,000 |

Six lanes at that rate never fill a pass, so only 21 machines can show the second. The simulator gave 71 to 89% with trailing or without, on five operators with one at half speed.

## What failed

| Tried | Result |
|---|---|
| A meter ignores its door's backlog, a door never thins, and the node waits for its doors | The simulator ordered 65 to 88%, against 71 to 89%. The first two, with trailing, ordered 44,000 a second on nine operators against 47,000, in twelve runs each. The slow door refused more than before, since it read calls that were sent before the limit. |
| The backlog only comes out of the meter's burst | `TestASurgeThatHidesInTheSocketsIsMetAtOnce` failed. When all doors are late, they must refuse at once. |

A door cannot tell whether it alone is late. That would need the peers' waits, in the poll.

We never found why one draw of `TestASurgeCollapsesNothingThoughWorkIsDear` carried 1,191 of 1,200 in the first trial. On later code the same change passed all 16, with the test untouched.

## What is left

**The target of 99% is missed wherever a needed machine cannot carry the step.**

- **Two machines that are already seconds behind stop the feed for 3 to 10 s** when five die. One must fetch and check all that was admitted until the doors shut. It took in 545 MB for that, and we reckon that over half was second copies of segments.
- **Bundles wait at the gate after the doors reopen.** They follow one that expired meanwhile, so their turn comes only with the horizon. Every operator held 65,000 to 77,000 a second and evicted as many, which took half of its voter. The budget does not count them, since one client could then set it. With a lower budget at the reopening, two runs had at most 11,000 a second.

# A door that is late alone refuses nothing

**Problem.** With five dead, 21 operators ordered 49% of the retail step, while the median machine was 45% idle ([the run](the-retail-burst.md#the-last-code-4167b335)).

## What the traces showed

Four runs with five dead went the same way. These figures are from that one, for the third slowest machine, in thousands a second.

| Seconds into the step | Its door's wait, ms | Refused there; at a prompt door | Runs that it asked for | Lanes held, ms after they were heard | The budget |
|---|---|---|---|---|---|
| 1.5 | 69 | 0; 0 | 3 | 9 | 537 |
| 2 | 189 | 6; 0 | 2 | 22 | 575 |
| 2.5 | 270 | 113; 0 | 27 | 183 | 170 |
| 3 | 393 | 136; 5 | 40 | 311 | 180 |
| 4 | 17 | 115; 6 | 68 | 1,299 | 123 |

Five machines were near their limit. Each door began to refuse at a wait of about 200 ms, and each operator was over a second behind within two more. Their lanes then had holes, so they relayed, and the order cost the second slowest 8 µs a bundle in place of 3.3. The budget stayed under 190,000 for 4.5 s. So the needed machines spent their time on fetching and on a dearer order, and the rest waited for their votes.

| Cause | Cure | Commit |
|---|---|---|
| The meter and the thinning counted a door's own lateness, though the other doors admitted everything. A socket that has not been empty for 2 s also counts as 2 s late, however little it holds. | Operators tell each other when their doors are late. While f+1 prompt peers list at least half of what its doors check, a door refuses nothing for lateness short of 750 ms of work. It stops reading the heaviest streams first. | 8e57f64c |
| What lay in a socket was held to an allowance that had fallen since. | A late door keeps the old one until it has read that, for up to 1 s a cut. | 8e57f64c |
| A leader fetched what its doors held after 200 ms, though blocks waited for its lane anyway. | It hurries only if blocks can do without its lane. | 8e57f64c |
| [The Go client sent a node that had been behind all that was open.](bug-a-replay-tripled-a-slow-nodes-load.md) | It sends only what that node missed. | 06f5fe75 |
| An operator fetched what lay in its sockets, or had waited for over 1 s, and checked it twice. | While its doors are busy with a shared load, a segment waits up to 2 s for all but an eighth of its runs. | 6f92e5ff |

## Options

| Question | Options | Choice |
|---|---|---|
| Is it late alone? | Assume so always; compare the lanes' frontiers; ask the peers | Ask. The first [lost three times](five-die-in-the-step.md#what-lost), since doors that are all late must refuse at once. A late door's links wait 100 ms for it, which hides the difference in frontiers. The message goes only at a change. An operator of 0.7.0 sends none, and so counts as prompt. |
| A flood at one door | Ignore it; compare loads | Compare. Otherwise a flood could make a needed lane 750 ms late, in place of 300. [Relays defeat that comparison](bug-a-stranger-put-off-fetches.md#what-is-left). |
| What lies in the sockets | Count what peers list against what the doors hand over; go by the share of a segment that is lacking | The share. Retries spoil the count by more than a backlog's size. It applies only [if processors are short](bug-a-stranger-put-off-fetches.md). |

**No promise rests on any of this.** A door may always admit, and an operator may always put off a fetch for a bounded time. The lane's patience and the lease are unchanged. Of f+1 prompt peers one is honest, so liars cannot stop a door from shedding. They can make it shed as before.

## In the simulator

`go test ./lab/sim -run StudyALateMachine -study -story-seed 101` plays one dead of five, and a step of 6,000 calls a second. A signature costs the slow machine nine times the usual, so it could carry about 5,400. The figures are means of five seeds, and each row adds to the last.

| Change | Ordered a second | Bundles that it checked for peers | Refusals | The longest wait, s |
|---|---|---|---|---|
| None | 3,418 | 5,288 | 2,257 | 3.3 |
| It refuses nothing | 3,409 | 5,191 | 1,861 | 3.3 |
| The leader waits | 3,550 | 2,948 | 1,192 | 3.2 |
| The client's fix, and the wait for sockets | 3,644 | 2,126 | 411 | 2.9 |

**The first change gained nothing there by itself.** The simulator's batches are not scaled, so one takes half a second, and its slow door is a second late before it refuses much. It also charged nothing for the checks of fetched bundles, and still does so only on that machine. That is why earlier trials saw no gain.

The client's fix alone took one seed at a third from under 5 s to 5.13 s, and main failed that test for six minutes. With the wait for sockets it is 4.3 s.

## At full size

These are single runs of 2dc86d12 and of d120102a, in turn on 21 machines. The second has all of the table's cures, with other work, and every promise held in each run.

| Share of the step ordered; the two most that hosts took | Before | After |
|---|---|---|
| `retail-five-dead` | 89%; 18, 9 | 97%; 16, 7 |
| Again | 72%; 29, 26 | **56%**; 46, 31 |
| `panic-five-dead` | 63%; 14, 5 | 71%; 16, 8 |

**So the gain is likely, and not proved.** Hosts moved the figures as much as the code did. In the panic, the slowest machine now refused almost nothing for four seconds. It still refused up to 176,000 a second when the budget fell, probably since only the first of several cuts waited for its sockets. Each does now (864df00c), which was not played at full size.

In the worse run the two slowest doors at first waited only 35 to 130 ms, and yet read up to a quarter fewer frames than the others. The backlog seems to have stood before the door, where nothing here sees it. Those operators asked for 70,000 to 108,000 runs a second.

On four shared cores, `fresh-key-flood` and `overload-collapses-goodput` held. `one-dead-one-slow-stalls-burst` still fails, and a block took 11.9 s.

## What is left

- **A machine at a third is full, and not idle.** It uses all of its share. In the runs that we traced, the rest went on fetching what its door had refused or passed, and on relays once the feed trailed by 2.5 s.
- **A door that is over 1 s late** still has its frames turned away, which leaves holes in its lane. `TestANeededMachineThatIsShortChecksLittleTwice` shows what it then fetches.
- **A backlog before the door** is fetched and checked twice, and so is the last eighth of one in the sockets. In the panic that was 17,000 bundles a second. A smaller share was not tried.
- **A spare machine that is 15% short** still puts its doors before its order. We did not try to change that.
- **A leader that blocks can do without** still fetches what its doors hold, whether they hang or are slow.
- **A full bucket of the pool holds nothing up,** by reading. The link misses that run, and the next pass finds it.

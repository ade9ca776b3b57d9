# What limits Phalanx

Phalanx (github.com/Grivn/phalanx, commit `03b21fb`) is the nearest working fair sequencer. It was measured before
this project began: all nodes in one process on 12 shared cores, with no sockets, no disk, free consensus and
unsigned transactions. Repeats differed by up to 2x. None of that was run again, and none of its code is used here.

**The wrong guess** was that one lock and n² votes hold it back. Moving the signature checks out of the locks gained
nothing (255 against 247 tx/s at n = 21), and votes are 4% of the checks. Its limits, in the order that one meets them:

| Limit | Evidence at n = 21 | What Tidewater does |
|---|---|---|
| Each report is certified by a round trip before the next is voted on | 46 of 100 tx/s ordered on 0-100 ms links with a 50 ms timer | A lane never waits for an answer |
| Every node checks every signature of every certificate, n³ a round, and a lost timer setting keeps reports tiny | 71% of CPU; free signatures give 4.1x, but only 1.3x once reports are long | Three signatures an operator a tick, whatever the load |
| The executor rescans everything pending for each decision | 4,276 tx/s with 1,000 in flight and 859 with 4,000; with skew, 88-100% take the slow path | An index: [the order's index](order-index.md) |
| Every report carries hex digests, twice | 37 kB a transaction over all nodes | Short references, sent once |
| Busy loops and debug logs | 52 tx/s, and 255 without them | |

Its best, with all overhead switched off, is **416 transactions per CPU-second** over all 21 nodes. That is the figure to compare with.

It is also unfair on its slow path, which adds an anchor's predecessors but not theirs. With one random liar in five
nodes and 40 transactions, 49 of 2,000 trials put a transaction in an earlier group than one that every honest node had
first. One such case is `TestPhalanxCounterexample`.

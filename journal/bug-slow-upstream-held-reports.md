# A faulty upstream delayed a follower's reports by a minute at each of its turns

| | |
|---|---|
| Found by | A model, by reading. |
| How it showed | A node that answered just within the minute kept its turn. One that hung lost it, but was still awaited whenever no other node had the blocks. |
| Cause | Every node had a minute, which the largest copy may need. |
| Fix | A node has 1.9 s at first. That doubles, up to the minute, once f+1 nodes have run out of it, so liars cannot raise it. It halves when a copy takes under a quarter. |
| Test | `TestAHungOrSlowNodeDelaysReportsOnlyOnceAndBriefly` and the three beside it. The first replaces one that allowed the minute. |
| Cost | Where honest nodes come to need longer, f+1 downloads are cut short for each doubling. What they had proved is kept. |

My first version could never fetch from a slow node that alone had the blocks, since the others refuse at once. So a late node gets the whole minute if all the rest have failed. If that is in vain, it gets no such turn for 30 times as long. A hung node can so still cost a minute each half hour, while no other has the blocks that are wanted.

Asking two nodes at once would need room for two copies, and the import takes one at a time.

# A lying leader put off counting by ID

| | |
|---|---|
| Found by | A model tester of the change to [counting by ID](counting-by-id.md), which brought it in. |
| How it showed | A leader signed segments of version 1, and took two honest lanes in each cut. The network went on counting by reference, with all of that rule's bugs, for as long as it led. |
| Cause | The naming waited for new segments in 2f+1 lanes of one block, which a leader chooses. |
| Fix | Any one new segment sets it, from frontiers that no liar can raise. The watermark cannot move without honest lanes. |
| Test | `TestLiarsCannotDelayCountingByID` |
| Cost | After an upgrade the old rule covers expiries for 8 s more, counted from the stop. A whole quorum that lies can still keep to the old rule, and an audit then says `NOT CHECKED` of what it drops. |
| Tried and failed | Nothing. |

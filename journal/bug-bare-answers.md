# One liar halted the network with bare references

| | |
|---|---|
| Found by | A model tester of the change to [counting by ID](counting-by-id.md), which brought it in. |
| How it showed | A liar nearest to one honest operator answered its wants at once with references alone, and stopped voting. No receipt came for 10 to 19 s. |
| Cause | Such an answer ended the want, though the segment needed stubs. So the want was never overdue, and no honest holder was asked. |
| Fix | A bare run is kept, but ends no want. |
| Test | `TestABareAnswerEndsNoWant` |
| Cost | What a segment of version 1 wants is asked for again for up to 2 s, and its holders are taken to be slow meanwhile. That was not measured. |
| Tried and failed | Nothing. |

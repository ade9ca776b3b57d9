# A door overwrote refusals that it was holding

| | |
|---|---|
| Found by | A model tester of doors. |
| How it showed | With readers replaying the feed at a separate door, up to 8,000 of 80,000 transactions got no answer, and as many refusals came twice. |
| Cause | The link uses the room of large frames again once the door has written them, and refusals for load are held for up to 250 ms without counting as unwritten. |
| Fix | A refusal that is held is copied. |
| Test | `TestARefusalThatIsHeldKeepsNoBorrowedBytes` |
| Cost | A copy of 33 bytes for each held refusal. Not measured. |
| Tried and failed | Nothing. |

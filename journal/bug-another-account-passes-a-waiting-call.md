# Another account's call passes one that waits (open)

| | |
|---|---|
| Found by | A model fixer, in the witness's `client-order`. |
| How it showed | One client's calls of different accounts took positions out of order, though every operator admitted both. |
| Cause | An [ordered stream](bug-r2-own-order-slips.md) holds back only the account that was refused, so that one account's limit stops no other. That breaks the promise on a stream's order, which knows no accounts. |
| Fix | None yet. Holding the whole stream would mend it, and let one account delay the others on its connection by up to 2 s. |
| Test | `TestAnotherAccountPassesNoCallThatWaits`, expected to fail. |
| Cost | None. |
| Tried and failed | Nothing. |

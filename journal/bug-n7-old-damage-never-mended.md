# Damage in the older half of what was retained was never mended

| | |
|---|---|
| Found by | A model tester of the Go client, at a follower. |
| How it showed | The follower was ready, and said `pruned` for a position in the middle of what it kept. |
| Cause | Holes were filled only as far back as a new disk would fetch. |
| Fix | A hole that damage made is wanted wherever it lies, until retention passes it. Mending at one page a second had gone before these bugs were taken up. |
| Test | `TestDamageOlderThanTheWindowIsMended` |
| Cost | None is known; not measured. |
| Tried and failed | Nothing. |

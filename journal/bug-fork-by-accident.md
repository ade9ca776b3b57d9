# An operator that forked its lane by accident was not ready for a minute

| | |
|---|---|
| Found by | A model fixer, with the outside checker on seed 818152785. |
| How it showed | Two processes had used one key. The one that was left was not ready within the 30 s that any fault is allowed. |
| Cause | A fork cost the same first term as a list of forgeries, a minute. |
| Fix | The first term for a fork is 15 s. Each further one is still four times the last. |
| Test | `TestAnOperatorThatHasForkedItsLaneIsNotReady`, which now also waits for it to be ready |
| Cost | A liar can fork, and stall voters once, every 75 s without its term growing. It was every 5 minutes. Not measured. |
| Tried and failed | Nothing. |

# A flood could break promise 6 during an upgrade from the first release

| | |
|---|---|
| Found by | The work on [the lonely cap](lonely-cap.md). |
| How it showed | Until n-f operators had left the first release, a flood of false references could overturn an undisputed pair. |
| Cause | The first edition of the ledger skips entries at the cap, and stayed in force during a rolling upgrade. |
| Fix | The peer protocol refuses the first release, so every operator that runs is upgraded, and the third edition begins once n-f have restarted their lanes (42c9e56). Stored blocks keep their results. |
| Test | `TestLiarsCanNeitherStartNorDelayAnEdition`, `TestAFloodOfFalseReferencesCannotOverturnAnUndisputedPair` |
| Cost | All operators upgrade together. |
| Tried and failed | Nothing. |

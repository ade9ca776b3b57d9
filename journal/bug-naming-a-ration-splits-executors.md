# Naming `rationFrom` one executor at a time split them

| | |
|---|---|
| Found by | A model tester who read [the default ration](bug-unpaid-junk-stalls-the-rollup.md), on real processes. |
| How it showed | Under edition 7, junk came between two executors' restarts with a new file. Their hashes differed. |
| Cause | A future `rationFrom` suspends the edition's ration at once. The manual said only that all must restart before that position. |
| Fix | The manual now says to stop them all first. Executors do not talk to each other, so nothing enforces that. |
| Test | None. Only the tester's script shows it. |

# A full disk kept trades from the output

**Found by** a model tester (`full-disk-drops-trades-from-output`).

**How it showed.** After five stops on a full disk, 584 of 2,000 trades were in `events.log` but never printed.

**Cause.** A restart took the log's size for what had been printed. A partial write, a failed sync or a failed `Output` breaks that.

**Fix.** `Close` puts the printed offset in the name of the file `running`. A rename needs no room. Cutting the log would have made `tail -F` read it again.

**Cost.** None.

**Test.** `TestOnlyAKillKeepsALineFromTheOutput`.

# The gate held a quote and refused its cancel

| | |
|---|---|
| Found by | A model tester, on five real operators. It came with 3a69232d, and was in no release. |
| How it showed | One operator died with the only copies of some bundles, so the horizon trailed by its grace. A maker's uplink then stalled for 900 ms, and a bundle that lived 500 ms was lost. The maker quoted, and cancelled with `SendAfter` 30 ms later. In six rounds of seven the quote was ordered, the cancel ended as never, and over 30 delayed takers were released before the next cancel. |
| Cause | The gate held the quote behind the dead bundle, and [refused whatever followed it](bug-chains-stayed-in-the-gate.md). A held bundle is listed even after its expiry, but a refused one cannot be sent again by then. |
| Fix | The first (350804c4) held an urgent bundle too, and all seven cancels then came with their quotes. But a cancel that went by a plain `Send` still died, in five rounds of five. So the refusal is gone altogether, since its gain was within the noise. That was not played again on real operators. |
| Test | `TestACancelIsHeldWithTheQuoteThatFollowsADeadBundle` |
| Cost | A client of 0.7.0 fills its share of the gate behind a dead bundle, as before. Newer ones send only one. |

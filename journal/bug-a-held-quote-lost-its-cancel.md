# The gate held a quote and refused its cancel

| | |
|---|---|
| Found by | A model tester, on five real operators. It came with 3a69232d, and was in no release. |
| How it showed | One operator died with the only copies of some bundles, so the horizon trailed by its grace. A maker's uplink then stalled for 900 ms, and a bundle that lived 500 ms was lost. The maker quoted, and cancelled with `SendAfter` 30 ms later. In six rounds of seven the quote was ordered, the cancel ended as never, and over 30 delayed takers were released before the next cancel. |
| Cause | The gate held the quote behind the dead bundle, and [refused whatever followed it](bug-chains-stayed-in-the-gate.md). A held bundle is listed even after its expiry, but a refused one cannot be sent again by then. |
| Fix | An urgent bundle is held too. All seven cancels then came with their quotes, as at ccc4b751. |
| Test | `TestACancelIsHeldWithTheQuoteThatFollowsADeadBundle` |
| Cost | A client that marks its whole chain as urgent fills its share of the gate, as in 0.7.0. |
| Left | A cancel that goes by a plain `Send` is still refused there. |

# Lonely calls pinned the horizon, and chains stayed in the gate

A model's reading of the code found the first three, after the ordinary load had stayed refused for 15 s. The fourth showed on 21 machines.

| Cause | Fix | Test |
|---|---|---|
| With f lanes absent, a call that one operator lists holds the horizon until it is ordered. A late network swept none of those, and afterwards 65,536 in two seconds. | The sweep takes all such calls, in a late network and with a full window too. | `TestALateNetworkSweepsWhatHoldsTheHorizonAndNothingElse` |
| Nor did it relay them, which saved no work. | Absent lanes count as listers in deciding whether a relay may wait. The lister's budget and the check of the signature still apply. | `TestALateNetworkRelaysWhatAbsentLanesKeepAlive` |
| While the horizon stood still, a chain behind a dead bundle went on into the gate. | The gate refused all but one bundle behind a dead one (3a69232d). That [lost cancels](bug-a-held-quote-lost-its-cancel.md), and was removed. [Clients](bug-chains-filled-the-gate-behind-dead-bundles.md) now send only one. | None |
| An operator that had joined had a hole in every chain. It paced what waited behind those, as it must when the whole network has held them. So for the last 6 s of a run it held 30,000 to 77,000 bundles a second, relayed up to 45,000, and made 10 to 16 passes. The network needed its lane. | Once it relays, on f+1 lanes' word, a bundle that it holds from a client, that chain is not paced. A long pass also wakes more bundles. | `TestAChainThatFlowsInOtherLanesIsNotPacedHere`, `TestALongPassWakesMoreBundles` |

## What they gained

These are the simulator's troubles with one of five operators dead, as means of five seeds, at 98420b31.

| Share of the calls ordered | Without the first three | With them | With them, and without `Outvoted` |
|---|---|---|---|
| `half-relays` | 43.7% | 47.1% | 46.6% |
| `reopening` | 60.3% | 60.0% | Not run |
| `third` | Not run | 45.1% | 44.2% |

Seeds differ by more than that, and the longest waits did not change. So **the reading's guess, that these keep the load refused, is not borne out there.** Those troubles have few lonely calls. `Outvoted` stays, since nothing was gained without it.

The fourth cause is read from the traces and the code. No profile covers those seconds, and only its tests show the cure.

## Cost

After a hole that all operators had, a chain that f+1 lanes have begun is listed whole by the rest. Liars can be f of those.

# A bundle took a position in a closed period

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | After an outage, `/v1/expiries` called a period closed, and bundles that expired in it were then ordered: 16 and 415 calls in two runs. A caller that believed it would place those orders twice. |
| Cause | The answer came from the checkpoint's lingering transactions, which are only those of format 1. Bundles die by the horizon. |
| Fix | An operator's closed periods end at its final horizon. Before a network takes bundles, that is the watermark. Doors and followers pass on the operators' answers. |
| Test | `TestNoPeriodIsClosedWhileABundleThatExpiresInItMayBeOrdered`. |
| Cost | While a bundle holds up the horizon, a follower is as much slower to call a format 1 transaction expired. |
| Not chosen | A second field for the horizon, with `closed` redefined as being for format 1. Released callers would go on getting the wrong answer. |

# A gateway simulated calls by its wall clock

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | With a clock an hour fast, `eth_estimateGas` said that a call with a deadline of 20 minutes reverts. |
| Cause | `upcoming` read the wall clock, and not the gateway's corrected time. |
| Fix | It reads the corrected time. |
| Test | `TestACallIsSimulatedAtTheNetworksTime` |

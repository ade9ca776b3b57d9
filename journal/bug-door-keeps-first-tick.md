# Separate doors kept the first committee's tick

| | |
|---|---|
| Found by | A model tester of the operators' tools. |
| How it showed | After a change of the tick from 1 s to 20 ms, an idle separate door kept the median wait at 125 ms. |
| Cause | The door's pulse was worked out from the genesis's own parameters. |
| Fix | It uses the latest committee's, which a running door learns within a minute. The tester's script then measured 35 ms. |
| Test | `TestADoorPulsesByTheLatestCommitteesTick` |
| Cost | None. |
| Tried and failed | Nothing. |

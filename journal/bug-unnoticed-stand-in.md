# An operator that woke did not find out that a stand-in had used its key

| | |
|---|---|
| Found by | A model, hunting chance failures of `TestAnOperatorWakesAfterAStandInUsedItsKey`. |
| How it showed | The woken process went on voting, with no knowledge of what the stand-in had signed. |
| Cause | It joined from a checkpoint older than the stand-in's lane, and restarted its own lane above that one's heights. It looked only for final tips above its own. |
| Fix | It remembers the heights that such a restart skips, and a final tip among them shows another process too. If a second join passes over every such block, it repeats the start-up exchange, and so votes in no view that the stand-in can have used. |
| Test | `TestAStandInIsFoundOutThoughTheLaneHasRestartedAboveIt`, `TestAJoinThatCouldHideAStandInRepeatsTheStartUpExchange` |
| Cost | Such a join costs a renewal. |
| Tried and failed | A story in the simulator did not reach the race, so the test drives one replica. |
